# A node's later rename loses

- **Found by** the second tester of the fixes to layers.
- **How it shows.** A script renames a directory into place after another node has written one of that name. `DIR` gets a mix of both, and the job succeeds.
- **Cause.** A file is dated by its own ctime, which its directory's rename doesn't move.
- **Fix.** The kernel tells the agent of the rename, as in [the model](../order-of-changes.md). If the agent has missed that, the job fails.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/nodes-later-rename-loses.sh`.
- **Cost.** A fanotify group for each user whose Slurm jobs keep their writes. After a restart of the agent, a job can fail if two nodes leave different files at one path.
