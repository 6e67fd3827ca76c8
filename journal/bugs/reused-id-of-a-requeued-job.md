# A reused id gives an old tree to a requeued job whose submission wasn't seen

**Found by** a developer, in what [the fix for such jobs](reused-id-without-a-submission-time.md) left. The controller lost its state before the sweep had seen a job end. A job from a login node without the plug-in
got that id, and was requeued in an outage before it had had a view. It then read the earlier job's tree.

**Promise.** A job gets the newest snapshot at its start.

**Cause.** A requeue replaces Slurm's time of submission. So the tie of an earlier job looks just like that of this job's first run, which it must keep.

**Fix.** The script's step notes the time in the job's `AdminComment` before it calls the agent, and later runs use the note (`internal/worker/slurm/unseen.go`).
A requeued job without one takes the time of another task of its array. Failing that, it runs only if its id has no tie, and otherwise fails with a message.

**Rejected.** Taking a job without a note for new: a site's own scripts may replace that field, and the job would get a second tree. Trusting a tie that is younger than
the controller's `BOOT_TIME`: ids also wrap around, and a backup controller starts early.

**Cost.** A job submitted without the plug-in fails after a requeue if its note was removed, or if an earlier release tied it. Its script's start takes one more `squeue` and one `scontrol update`.

**Tests.** `e2e/bugs/slurm/reused-id-of-a-requeued-job.sh`, `TestAnUnseenJobHasSlurmsTime` for the refusal, and `e2e/bugs/slurm/unseen-jobs-keep-their-trees.sh` for arrays and heterogeneous jobs.
