# A task's epilog had no view in a job container

**Found by** the engineer who fixed [task-epilog-has-no-view](task-epilog-has-no-view.md), looking for the same mistake. Under `job_container/tmpfs` the epilog still read the node's own mount.

**Cause.** Slurm moves the epilog into the job's container, and has no hook after that.

**Fix.** Slurm finds the container by a path, which in the step's namespace is already a link to a descriptor. Once the tasks are forked, the plug-in makes a copy of the container
with a view in it, and points the descriptor there. It costs one more `slurm attach` for each step in a container. With `contain_spank`, which Slurm has from 24.05, that hook
runs in another process and does nothing; only 22.05 was at hand, so the epilog is untried there.

**Test.** `TestWithJobContainers`, and `e2e/bugs/slurm/task-epilog-in-a-container.sh`.
