# A node's restored empty directory lost

- **Found by** the tester of the layers' last fixes.
- **How it showed.** Another node had put a file in the place of a directory, which was then moved back without its empty subdirectories.
- **Cause.** Only the files in [a directory that came back](nodes-restored-directory-loses.md) counted as changed.
- **Fix.** So do the directories.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/nodes-restored-empty-directory-loses.sh`.
- **Cost.** None.
