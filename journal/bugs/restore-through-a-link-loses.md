# A restore through a link lost

- **Found by** the tester of the [order of changes](../order-of-changes.md).
- **How it showed.** A `cp -p` to a file's second name lost to another node's earlier write. It was never released.
- **Cause.** overlayfs writes a file under its first name, and the witness went by names.
- **Fix.** It hears of writes by their files.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/restore-through-a-link-loses.sh`.
- **Cost.** None.
