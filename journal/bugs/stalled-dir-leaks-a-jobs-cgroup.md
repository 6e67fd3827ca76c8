# A stalled `DIR` leaked a job's cgroup

- **Found by** the tester of the fixes for a Slurm job's `DIR`.
- **How it showed.** Slurm had `proctrack/cgroup`, and the file system of `DIR` was frozen while a job started. The job failed, and its cgroup stayed on the node after the thaw.
- **Cause.** `findPlace` in `slurm/place.go` left its process in the job's cgroup, and that couldn't be killed during the stall.
- **Fix.** The process is moved out, as [the watcher](watcher-leaks-a-jobs-cgroups.md) is.
- **Test.** `e2e/bugs/layers/stalled-dir-leaks-a-jobs-cgroup.sh`.
- **Cost.** One more move between cgroups on each node of a job with a `DIR`.
