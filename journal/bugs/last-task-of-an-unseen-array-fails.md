# The last task of an unseen array fails after a requeue

**Found by** a tester of jobs, in [the fix for requeued jobs](reused-id-of-a-requeued-job.md). An array came from a login node without the plug-in. Its last task was requeued after Slurm had forgotten the others, as it does five minutes after they end. It failed for want of a note that nobody had removed.

**Promise.** A requeued or preempted job keeps its pin.

**Cause.** The last task has the array's id, so `readSubmitted` lists all tasks and finds another's note. `unseenSubmission` (`internal/worker/slurm/unseen.go`) then returns without writing one for this task. d25255d doesn't have it.

**Fix.** A script's step always adds the note, unless its own job has it.

**Test.** `e2e/bugs/slurm/last-task-of-an-unseen-array-fails.sh`.
