# `srun` returns 0 for a step that has just lost its view

**Found by** a developer, in what [the step's watcher](step-misses-the-loss-of-its-view.md) left. The directory of `--at` was removed and made again. A task at once counted no files there, and exited with 0. So did `srun`.

**Promise.** A view never changes while it lives.

**Cause.** The watcher looks four times a second, and at each task's end. It cancels the job, but no hook of a plug-in can change the status of a task that has already exited.

**Fix.** The job is cancelled before the task's status is reported, so the controller knows by the time that `srun` ends. The watcher adds `farsnap:lost-view` to the job's `AdminComment`.
In `srun`, the plug-in's exit hook asks for the job, and exits with 1 if it is cancelled and has that mark. Without the mark, a user's own `scancel` would change a status too.

**Cost.** One more request to the controller at the end of each `srun`. While the controller is down, that delays the end by Slurm's timeout, and changes no status. An `srun` without the plug-in still returns 0. It was run with Slurm 22.05 only.

**Tests.** `TestAJobThatLosesItsViewFails`, and `e2e/bugs/slurm/srun-succeeds-just-after-losing-its-view.sh`.
