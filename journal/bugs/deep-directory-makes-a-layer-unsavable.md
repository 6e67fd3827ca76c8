# One deep path made a layer unsavable

- **Found by** the tester of jobs that write.
- **How it showed.** With a path of over 4,096 bytes, no later file could be had.
- **Cause.** Whole paths went to `openat2`, and the copy stopped at its first error.
- **Fix.** Long paths are opened in parts, and a path that fails no longer stops the others.
- **Test.** `TestOnlyChangesAreKept` and `e2e/bugs/layers/deep-directory-makes-a-layer-unsavable.sh`.
- **Cost.** None.
