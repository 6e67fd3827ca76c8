# A singleton chain lost its checkpoint

- **Found by** the tester of clients and connectors.
- **How it showed.** With `--dependency=singleton` or `--array=1-N%1`, a cancelled job's successor started without its checkpoint, and replaced that in `DIR`.
- **Cause.** A killed job's writes are copied by its epilog. Slurm starts such a successor as soon as the job is `COMPLETING`.
- **Fix.** A job with a `DIR` notes a hash of its path in `AdminComment`. Before its first step on a node, it waits for its user's completing jobs that have that note and ended before it began.
  [A rerun](cut-off-nodes-job-undoes-its-rerun.md) must start while the first job's node is paused. So a job without an exit code is passed over 15 s after `KillWait`, by when a live node's copy has usually locked `DIR`.
  `sinfo`'s `*` was tried for that, and doesn't come if the node answered in the second of the cancellation. Slurm's list of steps keeps the script's until the end.
  The wait doesn't know a job from before the upgrade. [Another path to the directory](chain-through-a-link-loses-its-checkpoint.md) and [`farsnap run`](run-misses-a-cancelled-jobs-writes.md) have their own entries.
- **Test.** `TestALayerBelongsToOneRun` and `e2e/bugs/layers/singleton-chain-loses-its-checkpoint.sh`.
- **Cost.** Two more calls to the controller for each node of such a job, and six for its notes. A start can take one more `--start-timeout`. But for a script that has ended by itself on one node, it also waits for the site's own epilog.
