# A populated or locked mapping never times out

**Found by** a tester of the clients. With the link cut, `mmap` with `MAP_POPULATE` still waited after 30 s of a 500 ms timeout, and so did `mlock`. `MADV_POPULATE_READ` failed after 1.5 s.

**Promise.** `--read-timeout` fails a read once it has waited that long. Under Slurm, an outage doesn't keep a job's nodes idle for more than that.

**Cause.** The agent answers each request with `EIO` in time (`internal/worker/fusefs/read.go:33`), and the thread asks again from `__mm_populate` and `filemap_fault`. That is the kernel's doing: a fault that has dropped the
mapping's lock asks to be retried whatever the read gave, and `__mm_populate` starts each retry afresh.

**Script.** `e2e/bugs/clients/populated-mapping-never-times-out.sh`. d25255d has it too.

**Why the agent can't fix it.** `filemap_fault` (`mm/filemap.c`) ignores the read's error if it has dropped the lock, and the loop in `__mm_populate` (`mm/gup.c`) never marks a fault as tried. So no reply but data ends it.
The agent could shrink the file, which would give other readers a false end of file, or kill the process, which may never have touched that page. The process can be killed, and goes on when the link is back.

Fixed since, by [the rule for failed reads](../failed-reads.md).
