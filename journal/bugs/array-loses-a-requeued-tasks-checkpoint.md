# An array lost a requeued task's checkpoint

- **Found by** the tester of the layers' last fixes.
- **How it showed.** The next task of a `%1` array started while a requeued one was completing, without its writes.
- **Cause.** [The wait](singleton-chain-loses-its-checkpoint.md) passed over a job without an end, and a requeue takes that.
- **Fix.** For a script, such a job counts as having ended at the script's start.
- **Test.** `e2e/bugs/layers/array-loses-a-requeued-tasks-checkpoint.sh`.
- **Cost.** None.
