# A new file hides a cancelled job's rename

- **Found by** the second tester of the fixes to layers.
- **How it shows.** Of two cancelled jobs, the later renames a directory into place and adds a file to it. `DIR` gets a mix of both.
- **Cause.** The new file moves the directory's ctime and mtime, which were the rename's only trace.
- **Fix.** The kernel tells the agent of the rename, as in [the model](../order-of-changes.md).
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/new-file-hides-a-cancelled-jobs-rename.sh`.
- **Cost.** None.
