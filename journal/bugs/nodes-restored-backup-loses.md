# A node's restored backup lost

- **Found by** the second tester of the [order of changes](../order-of-changes.md). It was never released.
- **How it showed.** A script moved a saved file away, another node wrote that path, and the script moved its file back. `DIR` kept the other's.
- **Cause.** The path had the same file as before, so nothing was due.
- **Fix.** A file that the witness has heard come back is a change. That doesn't hold for one that is just as in the snapshot, or whose directory was moved.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/nodes-restored-backup-loses.sh`.
- **Cost.** None.
