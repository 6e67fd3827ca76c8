# A node's `mkdir` closed a shared directory

- **Found by** the second tester of the [order of changes](../order-of-changes.md).
- **How it showed.** Both nodes let all read it, and it was kept with mode 700. It came with [closing a directory that two have made](jobs-mkdir-opens-a-private-result.md), and was never released.
- **Cause.** Any ACL counted as keeping somebody out.
- **Fix.** Its lines are read. The directory still has the later node's ACL, and not both.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/nodes-mkdir-closes-a-shared-directory.sh`.
- **Cost.** None.
