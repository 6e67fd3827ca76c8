# The manual's `rsync` left a closed file open

- **Found by** the tester who worked as a researcher.
- **How it showed.** Private data arrived with mode 644.
- **Cause.** It sent no modes for files that exist.
- **Fix.** It sends files' modes and ACLs, and those of closed directories.
- **Test.** `TestKeptWrites` and `e2e/bugs/layers/recipe-drops-results-2.sh`.
- **Cost.** None.
