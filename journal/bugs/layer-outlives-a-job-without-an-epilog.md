# A layer outlived a job without an epilog

- **Found by** the tester of jobs that write.
- **How it showed.** It stayed `running`, and kept its room.
- **Cause.** Only the epilog retired the job's record.
- **Fix.** The next job to start on the node asks the controller about the others that have layers.
- **Test.** `TestALayerBelongsToOneRun` and `e2e/bugs/layers/layer-outlives-a-job-without-an-epilog.sh`.
- **Cost.** One `squeue` in 30 s at most.
