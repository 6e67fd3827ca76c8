# A link to another user's kept file was parted

- **Found by** the tester of the fixes to layers.
- **How it showed.** The next job had two files.
- **Cause.** Such a file gets a new time in each job, so its kept copy passed for an edit.
- **Fix.** A copy of its size that is no newer counts as the same.
- **Test.** `TestOnlyChangesAreKept` and `e2e/bugs/layers/link-to-a-kept-unreplaceable-file-is-parted.sh`.
- **Cost.** None.
