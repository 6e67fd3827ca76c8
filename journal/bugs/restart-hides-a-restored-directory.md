# A restart hides a restored directory

- **Found by** a second reading of the fix of [nodes-restored-directory-loses](nodes-restored-directory-loses.md), of which it is the rest.
- **How it shows.** A script moves a saved directory away, another node writes a file at that path, and the script moves it back. The script's agent is restarted before its next copy, and `DIR` keeps the other's file.
- **Cause.** Only the witness knows of the rename, and it is in memory.
- **Test.** `e2e/bugs/layers/restart-hides-a-restored-directory.sh`.

Open.
