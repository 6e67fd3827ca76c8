# A `run` misses a cancelled job's writes

- **Found by** the tester of clients and connectors.
- **How it shows.** A Slurm job is cancelled, and `farsnap run` starts with its `DIR` while it is `COMPLETING`, on any worker. The run lacks its checkpoint, replaces that, and exits with 0.
- **Cause.** A killed step's writes are copied by the epilog, and [only a Slurm job waits](singleton-chain-loses-its-checkpoint.md) for that. To the agent the job still runs.
- **Test.** `e2e/bugs/layers/run-misses-a-cancelled-jobs-writes.sh`.

Open.
