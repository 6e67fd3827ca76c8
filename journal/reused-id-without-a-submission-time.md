# A reused id gives an old tree to a job whose submission wasn't seen

**Found by** a developer, in what [the fix for reused ids](reused-job-id-fails.md) left. The controller lost its state before the sweep had seen a job end. A job from a login node without the plug-in got that id, and read the earlier job's tree.

**Promise.** A job gets the newest snapshot at its start.

**Cause.** Only the plug-in's time of submission tells two jobs with one id apart. A `scrontab` entry has none either, though that case wasn't run.

**Not tried.** Slurm's own time changes at a requeue, so it could serve only for a job that has never been requeued, or for one run of an entry.

**Script.** `e2e/bugs/slurm/reused-id-without-a-submission-time.sh`.

Open.
