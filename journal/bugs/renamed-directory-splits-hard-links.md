# A renamed directory split hard links

- **Found by** the tester of jobs that write.
- **How it showed.** `DIR` had two copies.
- **Cause.** The unchanged name wasn't sent.
- **Fix.** All names of a file are copied if one is.
- **Test.** `TestKeptWrites` and `e2e/bugs/layers/renamed-directory-splits-hard-links.sh`.
- **Cost.** None.
