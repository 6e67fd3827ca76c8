# A link in the place of a directory was never saved

- **Found by** the tester of jobs that write.
- **How it showed.** The copy failed with "file exists".
- **Cause.** As for [a colleague's directory](removed-shared-directory-comes-back.md).
- **Fix.** A later job's file replaces whatever has its path.
- **Test.** `TestOnlyChangesAreKept` and `e2e/bugs/layers/link-in-place-of-a-shared-directory-is-never-saved.sh`.
- **Cost.** None.
