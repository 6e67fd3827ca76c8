# A reused id gives an old tree to a requeued job whose submission wasn't seen

**Found by** a developer, in what [the fix for such jobs](reused-id-without-a-submission-time.md) left. The controller lost its state before the sweep had seen a job end. A job from a login node without the plug-in
got that id, and was requeued in an outage before it had had a view. It then read the earlier job's tree.

**Promise.** A job gets the newest snapshot at its start.

**Cause.** A requeue replaces Slurm's time of submission. So the tie of an earlier job looks just like that of this job's first run, which it must keep.

**Rejected.** The first step could keep the time in the job's `AdminComment`, and a job without that would be new. But a site's own scripts may replace that field at each start.
Every requeued job would then get a second tree, with no fault at all.

**Script.** `e2e/bugs/slurm/reused-id-of-a-requeued-job.sh`.

Open.
