# `sbatch --wait` returns 0 for a job that has just lost its view

**Found by** a tester of jobs, beside [the fix for `srun`](srun-succeeds-just-after-losing-its-view.md). The directory of `--at` was removed and made again. A batch script at once counted no files there, and exited with 0. The job was cancelled, but `sbatch --wait` returned 0 and printed no warning, in five runs of five.

**Promise.** A view never changes while it lives.

**Cause.** `sbatch --wait` returns the job's exit code, which is 0 for this cancelled job. `slurm_spank_exit` (`deploy/slurm/farsnap.c`) asks only about the jobs that `slurm_spank_local_user_init` has noted, and that runs only in `srun`. d25255d has it too.

**Test.** `e2e/bugs/slurm/sbatch-wait-succeeds-after-a-lost-view.sh`.

**Fix.** No hook of `sbatch` knows its job. But a cancelled job keeps the first exit code other than 0 that is reported for it, so the plug-in reports 1 with `slurm_complete_job`.

**What failed.** Doing so only at a task's end: `sbatch` doesn't wait for a script that catches `SIGTERM` (`e2e/bugs/slurm/sbatch-wait-succeeds-while-a-job-is-ended.sh`). The plug-in now also reports as soon as the watcher has cancelled the job.

**What is left.** `sbatch` looks every few seconds, and could do so in the milliseconds between the cancel and the report. That wasn't seen. Reporting first would close the gap, but would make the job `FAILED`, not `CANCELLED`.
