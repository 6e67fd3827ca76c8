# A reused id gives an old tree to a job whose submission wasn't seen

**Found by** a developer, in what [the fix for reused ids](reused-job-id-fails.md) left. The controller lost its state before the sweep had seen a job end. A job from a login node without the plug-in got that id, and read the earlier job's tree.

**Promise.** A job gets the newest snapshot at its start.

**Cause.** Only the plug-in's time of submission tells two jobs with one id apart. A `scrontab` entry has none either, though that case wasn't run.

**Fix.** Such a job's first step on each node takes Slurm's own time, if the job has never been requeued. An array's tasks share that time, and a heterogeneous job uses its first component's.
A run of a `scrontab` entry uses that of its own restart. A requeued job gives no time, and so joins the tie that its id has.

**What is left.** A job that is [requeued before it has had a view](reused-id-of-a-requeued-job.md).

**Cost.** One more `squeue` for such a job on each node. The case of `scrontab` wasn't run with a real Slurm.

**Tests.** `TestAnUnseenJobHasSlurmsTime`, and `e2e/bugs/slurm/reused-id-without-a-submission-time.sh`.
