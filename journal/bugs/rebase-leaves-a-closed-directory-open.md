# A rebase left a closed directory open

- **Found by** the tester of clients and connectors.
- **How it showed.** Another user's directory was closed at the source. After `--writable-rebase`, its copy stayed open, with the new snapshot's files in it.
- **Cause.** A kept directory that the job hadn't changed was left as it was.
- **Fix.** Before anything is put below such a directory, it is narrowed to what the job saw. A directory of the user's own still has its kept mode, in the job too.
- **Test.** `TestOnlyChangesAreKept` and `e2e/bugs/layers/rebase-leaves-a-closed-directory-open.sh`.
- **Cost.** None.
