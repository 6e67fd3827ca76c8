# A renamed directory hid the next snapshot's files

- **Found by** the tester of jobs that write.
- **How it showed.** After `mv tmp out` and a rebase, the snapshot's files in `out` were missing.
- **Cause.** Each opaque mark of overlayfs counted as a removal.
- **Fix.** A mark counts only if the view has that path. Without a view it is kept as unsure: the next job settles it, and a rebase that depends on it is refused.
- **Test.** `TestOnlyChangesAreKept` and `e2e/bugs/layers/renamed-directory-hides-the-new-snapshot.sh`.
- **Cost.** A lookup for each new path.
