# A leftover process drained its node

- **Found by** the tester of jobs that write.
- **How it showed.** With `proctrack/pgid`: "Kill task failed".
- **Cause.** `slurmstepd` adopted the orphan for us, and never reaped it.
- **Fix.** After the last task, a thread of the plug-in reaps the step's process group.
- **Test.** `TestNoJobDrainsOrHoldsANode` and `e2e/bugs/layers/leftover-process-drains-the-node.sh`.
- **Cost.** None.
