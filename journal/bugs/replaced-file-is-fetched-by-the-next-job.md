# A replaced file was fetched by the next job

- **Found by** the tester of jobs that write.
- **How it showed.** A `DIR` of 6 bytes didn't fit in its layer.
- **Cause.** The replay's `chmod` copied the old file up.
- **Fix.** It comes only if the open fails.
- **Test.** `TestOnlyChangesAreKept` and `e2e/bugs/layers/replaced-file-is-fetched-by-the-next-job.sh`.
- **Cost.** None.
