# A node's restored directory loses

- **Found by** the second tester of the [order of changes](../order-of-changes.md).
- **How it showed.** A script moves a saved directory away, another node writes a file at that path, and the script moves it back. `DIR` keeps the other's file.
- **Cause.** Only [a file that was itself moved back](nodes-restored-backup-loses.md) counted as changed.
- **Fix.** If the witness hears a directory come back to its name, each file below it counts as written then. One that [nobody hears](dead-agent-misses-a-restored-directory.md) is still no change.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/nodes-restored-directory-loses.sh`.
- **Cost.** Those files are copied again, and replace another job's as any rename does.
