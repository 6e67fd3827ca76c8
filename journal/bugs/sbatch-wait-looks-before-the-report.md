# `sbatch --wait` can look between the cancel and the report

**Found by** a tester of jobs, in what [the fix for `sbatch --wait`](sbatch-wait-succeeds-after-a-lost-view.md) left. Forty jobs on a node lost their view while their `sbatch --wait` polled. It returned 0 for 1, 6 and 2 of them, in 3 of 12 rounds on a busy machine.

**Promise.** `sbatch --wait` exits with 1 for a job that has lost its view.

**Cause.** The job is `CANCELLED` with exit code 0 from the `scancel` in `cancelJob` (`internal/worker/slurm/watch.go`) until `fail_cancelled_job` (`deploy/slurm/farsnap.c`). The script wasn't run on d25255d.

**Fix.** The watcher first has the plug-in report code 1, which ends the job and sets its code at once. It cancels the job afterwards, in case that failed.

**Cost.** Such a job is now `FAILED`, not `CANCELLED`. `TestAJobThatLosesItsViewFails` and `lost-view-erases-the-admin-comment.sh` expect that, which shows the order.
Where `slurm.conf` has `RequeueExit=1`, Slurm now requeues such a job, though its log says to submit it again. A tester saw that in 7 jobs of 7, and in none of 7 before the fix.

**Test.** `e2e/bugs/slurm/sbatch-wait-looks-before-the-report.sh`. It is a race, and showed in three runs of three.

A second reader found the changed tests as strict: each still demands one exact state within the same time, and the manual names that state.
