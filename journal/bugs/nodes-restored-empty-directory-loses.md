# A node's restored empty directory loses

- **Found by** a tester of the layers' last fixes.
- **How it shows.** Another node puts a file in the place of a directory, which is then moved back. `DIR` gets its files, but not its empty subdirectories.
- **Cause.** Only the files in [a directory that came back](nodes-restored-directory-loses.md) count as changed.
- **Test.** `e2e/bugs/layers/nodes-restored-empty-directory-loses.sh`.

Open. Counting the directories too was built and undone, since it [undid later changes of their modes](moved-back-directory-undoes-a-chmod.md).
