# A link between equal files was lost

- **Found by** the second tester of the fixes to layers.
- **How it showed.** After `ln -f` of two files with the same bytes and time, the next job had two files.
- **Cause.** Both names passed for mere copy-ups.
- **Fix.** A copy-up with several names is copied out.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/link-between-equal-files-is-lost.sh`.
- **Cost.** None.
