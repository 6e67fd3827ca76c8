# A stalled `DIR` leaks a job's cgroup

- **Found by** the tester of the fixes for a Slurm job's `DIR`.
- **How it shows.** Slurm has `proctrack/cgroup`, and the file system of `DIR` is frozen while a job starts. The job fails, and its cgroup stays on the node after the thaw.
- **Cause.** `findPlace` in `slurm/place.go` starts its process in the job's cgroup, and that can't be killed during the stall. [The watcher](watcher-leaks-a-jobs-cgroups.md) is moved out, and this one isn't.
- **Test.** `e2e/bugs/layers/stalled-dir-leaks-a-jobs-cgroup.sh`.

Open.
