# A Slurm step doesn't notice the loss of its view

**Found by** a tester, in what [the fix for `run`](shared-disk-takes-a-jobs-view.md) left. While a batch job ran, the directory of `--at` was removed and made again from outside. The job then listed an empty tree, and completed.

**Promise.** A view never changes while it lives, and no failure gives a mixed tree (B1, TREE1, TREE2).

**Cause.** The kernel detaches what other namespaces have mounted on a removed directory. `run` watches for that, but `show` (`internal/worker/slurm/attach.go`) mounted the view and left no watcher.

**Fix.** `slurm attach` leaves a `farsnap-watch` in the step's namespace, which looks as `run` does, and cancels the job (`slurm/watch.go`). At each task's end the plug-in waits for one more look, since Slurm
has yet to report that task. So no such job ends as `COMPLETED`. The reason goes to the job's stderr and `slurmd`'s log.

**Rejected.** A mount on the directory in `slurmd`'s namespace would stop `rmdir` there, but not a rename above it, or a removal from another machine.

**What is left.** No hook can change a task's exit status. So `srun` [could return 0](srun-succeeds-just-after-losing-its-view.md), which was fixed later.
While the controller is down, the tasks run on, and the job is cancelled when it returns.

**Cost.** One more process for each step on each node, and `scancel` must be on `slurmd`'s `PATH`. It was run with Slurm 22.05 only.

**Tests.** `TestAJobThatLosesItsViewFails`, `TestWithJobContainers`, and `e2e/bugs/slurm/step-misses-the-loss-of-its-view.sh`.
