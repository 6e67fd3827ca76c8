# Each Slurm job leaves its cgroups on the node

**Found by** a tester of the workers. With `ProctrackType=proctrack/cgroup` on cgroup v1, five jobs completed, and all five `uid_5/job_N` cgroups stayed. Without the plug-in none does.
The other Slurm tests use `proctrack/linuxproc`.

**Promise.** The plug-in works with Slurm, and leaves nothing of a job that has ended.

**Cause.** `slurmstepd` has joined the job's cgroup when it runs the plug-in, so `startWatcher`, at `internal/worker/slurm/watch.go:48`, starts the watcher there. That ends only when `slurmstepd` exits and
so closes the socket. Before that, `slurmstepd` moves itself out and removes the cgroup, which is still busy. It logs nothing, and doesn't try again.

**Script.** `e2e/bugs/slurm/watcher-leaks-a-jobs-cgroups.sh`. d25255d has no watcher, and passes.

**Fix.** `slurm attach` moves the watcher to the top of each hierarchy in which it is in a job's group. It expects those under `/sys/fs/cgroup`, and was run on cgroup v1 only. The script is its test.
