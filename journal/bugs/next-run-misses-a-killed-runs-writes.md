# The next `run` misses a killed one's writes

- **Found by** the tester of clients and connectors.
- **How it shows.** A `farsnap run` is killed, and the next starts on another worker before the copy has locked `DIR`. It lacks those writes, and of a file that both change only one version stays.
  A kill counts from when its agent sees it, so after a pause of the agent that version is the killed job's.
- **Cause.** Only the first worker's agent knows that the job has ended.
- **Test.** `e2e/bugs/layers/next-run-misses-a-killed-runs-writes.sh`.

Open. [Slurm's jobs](singleton-chain-loses-its-checkpoint.md) can ask the controller, and [one on the same worker](next-job-misses-a-killed-jobs-writes.md) asks the agent.

One fix was built and undone. `run` held a lock on a file of its own in `DIR`, which its last copy removed. A start that found such a file unlocked waited 20 s for it to go, and was then refused.

| Case | Without it | With it |
|---|---|---|
| The script, with the agent resumed after 5 s | A write is lost | The next job waits, and counts to 101 |
| The script as it is | A write is lost | The next job is refused |
| A job that only reads dies with its agent, which stays down | The next job runs on another worker | It is refused, and so is the one after it |

From another worker, a dead agent looks like a slow one. So a worker's crash would close `DIR` to all workers, until its user removed that file.
Going on after the wait would shorten the gap, and leave the loss with a paused agent. It would also keep a file of `DIR` open and locked throughout each job, which wasn't tried on NFS.
