# A node's later rename loses

- **Found by** the second tester of the fixes to layers.
- **How it shows.** A script renames a directory into place after another node has written one of that name. `DIR` gets a mix of both, and the job succeeds.
- **Cause.** A file is dated by its own ctime, which its directory's rename doesn't move.
- **Test.** `e2e/bugs/layers/nodes-later-rename-loses.sh`.

Open. No fix was built. Dating files by their directory's ctime would let a script's `chmod` of it put old files over other nodes' results. A rename also sets the parent's time, which may tell the two apart.
