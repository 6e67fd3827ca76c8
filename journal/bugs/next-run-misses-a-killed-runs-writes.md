# The next `run` misses a killed one's writes

- **Found by** the tester of clients and connectors.
- **How it shows.** A `farsnap run` is killed, and the next starts on another worker before the copy has locked `DIR`. It lacks those writes, and of a file that both change only one version stays.
  A kill counts from when its agent sees it, so after a pause of the agent that version is the killed job's.
- **Cause.** Only the first worker's agent knows that the job has ended.
- **Test.** `e2e/bugs/layers/next-run-misses-a-killed-runs-writes.sh`.

Open, and no fix was built. Until that agent acts, nothing on another worker tells a killed job from one that still runs, and running jobs may share a `DIR`.
[Slurm's jobs](singleton-chain-loses-its-checkpoint.md) can ask the controller, and [one on the same worker](next-job-misses-a-killed-jobs-writes.md) asks the agent. A mark in `DIR` at the kill would only shorten the gap.
