# A requeued job got its old layer

- **Found by** the tester of jobs that write.
- **How it showed.** It found its last run's half-done writes.
- **Cause.** A layer was known by its job's number.
- **Fix.** It names its run, and ends when another run comes.
- **Test.** `TestALayerBelongsToOneRun` and `e2e/bugs/layers/requeued-job-gets-its-old-layer.sh`.
- **Cost.** One more `squeue` at a writable job's first step on a node. Format 4 of the job's record.
