# A cancellation during a copy drained the node

- **Found by** the tester of jobs that write.
- **How it showed.** The copy outlasted `UnkillableStepTimeout`.
- **Cause.** Only a task's death by a signal ended the step's wait.
- **Fix.** The step asks the controller while it waits, and leaves the copy of an ended job to the epilog.
- **Test.** `TestNoJobDrainsOrHoldsANode` and `e2e/bugs/layers/cancel-during-a-copy-drains-the-node.sh`.
- **Cost.** An `squeue` every 5 s of a long copy.
