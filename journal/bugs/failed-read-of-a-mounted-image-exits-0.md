# A job succeeded after a failed read of its image

The tester of the read path found it. A job mounted a SquashFS image of which part was lost, got false zeros, and exited with 0.

**Cause.** A kernel thread reads for a loop device. It descends from no job, so the failure was dropped.

**Fix.** A failure that a kernel thread, or one outside the agent's PID namespace, has waited for counts for all jobs of the view. A file system that reads its image itself, as EROFS does, no longer passes for a reader of another file.

**Test.** `TestAFailedReadOfNoProgramCountsForTheViewsJobs`. EROFS was not tried.

**Cost.** It also failed that user's other jobs on the same pin and worker, [at first](failed-image-kills-another-job.md).
