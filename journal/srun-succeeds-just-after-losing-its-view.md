# `srun` returns 0 for a step that has just lost its view

**Found by** a developer, in what [the step's watcher](step-misses-the-loss-of-its-view.md) left. The directory of `--at` was removed and made again. A task at once counted no files there, and exited with 0. So did `srun`.

**Promise.** A view never changes while it lives.

**Cause.** The watcher looks four times a second, and at each task's end. It cancels the job, but no hook of a plug-in can change the status of a task that has already exited.

**Not tried.** Looking more often would only narrow the gap.

**Script.** `e2e/bugs/slurm/srun-succeeds-just-after-losing-its-view.sh`.

Open.
