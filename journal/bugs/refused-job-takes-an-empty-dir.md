# A refused job took an empty `DIR`

- **Found by** the tester of the fixes for a Slurm job's `DIR`.
- **How it showed.** Two users could write an empty directory. One's Slurm job gave it as `DIR`, and was refused before it had a view. The other's job was then refused with "permission denied".
- **Cause.** The plug-in made `.farsnap-layer`, with mode 700, for [its mark](run-misses-a-cancelled-jobs-writes.md) before the job had its view.
- **Fix.** The agent's copy in leaves the mark, as its last step. The job can't write before that.
- **Test.** `TestOnlyASlurmJobsCopyInMarksItsDirectory`, `TestARunWaitsForACompletingJob` and `e2e/bugs/layers/refused-job-takes-an-empty-dir.sh`.
- **Cost.** None.
