# A node's new file undid a later `chmod`

- **Found by** the tester of the fixes to layers.
- **How it showed.** A directory that the script had closed stayed open.
- **Cause.** An earlier `chmod` was dated by the directory's ctime, which each new file moves.
- **Fix.** It keeps the ctime at which it was first seen.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/nodes-new-file-undoes-a-later-chmod.sh`.
- **Cost.** None.
