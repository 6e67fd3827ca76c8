# The next job missed a killed job's writes

- **Found by** the tester of jobs that write.
- **How it showed.** It started before their copy had locked `DIR`.
- **Cause.** Nothing made a start wait for a copy that was due.
- **Fix.** A start waits for the ended layers of its `DIR` on that worker, and is refused while one is unsaved.
- **Test.** `TestAnUnsavedLayerWaitsForItsUser` and `e2e/bugs/layers/next-job-misses-a-killed-jobs-writes.sh`.
- **Cost.** After a reboot, that worker refuses the `DIR` until its user saves or discards the layer.
