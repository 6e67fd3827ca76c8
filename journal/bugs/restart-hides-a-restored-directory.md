# A restart hides a restored directory

- **Found by** a second reading of the fix of [nodes-restored-directory-loses](nodes-restored-directory-loses.md), of which it is the rest.
- **How it shows.** A script moves a saved directory away, another node writes a file at that path, and the script moves it back. The script's agent is restarted before its next copy, and `DIR` keeps the other's file.
- **Cause.** Only the witness knows of the rename, and it is in memory.
- **Test.** `e2e/bugs/layers/restart-hides-a-restored-directory.sh`.

Open. On disk the rename leaves only new ctimes on the directory and its parent, and so does a script that adds a file to each. In that history the other node's write is the later.
Failing both would fail plain jobs that have run through a restart and whose nodes write one path.
A log of the witness on disk would still lack a rename during the restart. Both were judged by reading.
