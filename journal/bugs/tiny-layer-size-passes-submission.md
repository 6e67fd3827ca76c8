# A tiny size passed submission

- **Found by** the tester of jobs that write.
- **How it showed.** The job failed at its start.
- **Cause.** Only the agent knew the least size.
- **Fix.** Submission checks it.
- **Test.** `TestWritableJobs` and `e2e/bugs/layers/tiny-layer-size-passes-submission.sh`.
- **Cost.** None.
