# Slurm's steps on one node each keep their own copy of a file in memory

**Found by** a tester of jobs. Eight tasks of an array on one node mapped one file of 32 MiB, and kept 256 MiB of it in memory. As the tasks of one step they kept 32 MiB. Each `srun` of a script also starts with an empty kernel cache: reading 3,000 small files and 64 MiB again took 0.4 to 0.6 s on a busy machine, against 0.1 s with a shared view.

**Promise.** Jobs run with unchanged scripts. Arrays that map one large index are sized for one copy of it on a node, as any file system gives.

**Cause.** A fix for [another bug](dead-agent-keeps-a-second-task-unkillable.md) gave each step a FUSE mount of its own, and the kernel caches by mount. No release has that.

**Fix.** That fix was undone, so the other bug is open again.

**Test.** `e2e/bugs/slurm/array-tasks-each-keep-a-copy.sh`.
