# A cancelled job's later rename lost

- **Found by** the tester of the fixes to layers.
- **How it showed.** `DIR` got a checkpoint that was mixed of two tasks.
- **Cause.** Each file was dated by its own ctime, which its directory's rename doesn't move.
- **Fix.** A rename has a span, as in [the model](../order-of-changes.md).
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/cancelled-jobs-later-rename-loses.sh`.
- **Cost.** None.
