# The manual's `rsync` skipped a result

- **Found by** the tester who worked as a researcher.
- **How it showed.** A file of the same size and time wasn't sent.
- **Cause.** `rsync` compares only those.
- **Fix.** The recipe compares contents, and ends with a list of what still differs.
- **Test.** `TestKeptWrites` and `e2e/bugs/layers/recipe-drops-results.sh`.
- **Cost.** The source reads the files that exist on both sides.
