# A node's restored directory loses

- **Found by** the second tester of the [order of changes](../order-of-changes.md).
- **How it shows.** A script moves a saved directory away, another node writes a file at that path, and the script moves it back. `DIR` keeps the other's file.
- **Cause.** Only [a file that was itself moved back](nodes-restored-backup-loses.md) counts as changed.
- **Test.** `e2e/bugs/layers/nodes-restored-directory-loses.sh`.

Open, and no fix was tried.
