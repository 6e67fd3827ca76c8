# A `run` missed a cancelled job's writes

- **Found by** the tester of clients and connectors.
- **How it showed.** A Slurm job was cancelled, and `farsnap run` started with its `DIR` while it was `COMPLETING`, on any worker. The run lacked its checkpoint, replaced that, and exited with 0.
- **Cause.** A killed step's writes are copied by the epilog, and [only a Slurm job waited](singleton-chain-loses-its-checkpoint.md) for that. To the agent the job still runs.
- **Fix.** A Slurm job leaves an empty file, `.farsnap-layer/slurm`, in its `DIR`. A `run` or `shell` that finds it asks `squeue`, waits as a Slurm job would, and is refused after 2 minutes.
  Only the controller knows of a cancellation at once. So where `squeue` is missing or doesn't answer, the run still starts, and can miss those writes. Refusing it would tie every such `DIR` to Slurm for good.
- **Test.** `TestARunWaitsForACompletingJob` and `e2e/bugs/layers/run-misses-a-cancelled-jobs-writes.sh`.
- **Cost.** One call to the controller for a `run` on a `DIR` that a Slurm job has had, or 10 s if the controller is down. Other runs look up one name.
