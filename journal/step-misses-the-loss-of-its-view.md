# A Slurm step doesn't notice the loss of its view

**Found by** a tester, in what [the fix for `run`](shared-disk-takes-a-jobs-view.md) left. While a batch job ran, the directory of `--at` was removed and made again from outside. The job then listed an empty tree, and completed.

**Promise.** A view never changes while it lives, and no failure gives a mixed tree (B1, TREE1, TREE2).

**Cause.** The kernel detaches what other namespaces have mounted on a removed directory. `run` watches for that, but `show` (`internal/worker/slurm/attach.go`) mounts the view and leaves no watcher.
By the code, a rename above `--at` or a replaced link goes unnoticed too. The script doesn't try those, nor a later mount, against which a step [is sheltered](later-mount-covers-a-linked-path.md).

**Script.** `e2e/bugs/slurm/step-misses-the-loss-of-its-view.sh`. It wasn't run on d25255d.

Open.
