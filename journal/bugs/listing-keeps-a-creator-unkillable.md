# An open with `O_CREAT` behind a waiting listing can't be killed

**Found by** a tester of the clients. With the catalog node down, `ls` waited for a directory. Another process opened a lock file there with `O_CREAT`, and still slept in `lookup_open` 30 s after `SIGKILL`. Without the `ls` it dies at once.

**Promise.** A waiting process can be killed, except behind a `mkdir`.

**Cause.** A listing holds its directory's lock until it is answered, and `O_CREAT` takes that lock exclusively, even on a read-only mount. The agent watches for killed waiters only while a lookup waits, and sends back only lookups
(`internal/worker/fusefs/call.go:70`, `internal/worker/fusefs/unlock.go:107`).

**Why no answer frees it.** `iterate_dir` (`fs/readdir.c`) holds the lock until the agent answers, and sends no request before it takes it. `getdents64` calls it once.

| Answer | `ls` gets |
|---|---|
| `ESTALE`, or any other error | That error. `fuse_readdir_uncached` (`fs/fuse/readdir.c`) returns it, and nothing repeats the call |
| No entry, or part of one | The end of the directory, which is a wrong answer |
| A made-up entry, even with inode 0 | That name: `filldir64` skips none |
| `.` or `..` | A right answer, and the lock is dropped. But that works only twice, and only at a listing's start |

**Not tried.** The last would hide only the first two kills. The agent could instead expire the directory's attributes, and keep creators waiting for those, before the lock.
But it can't see which directory a call will lock, so it would also stall writes to a scratch directory below.

**Script.** `e2e/bugs/mounts/listing-keeps-a-creator-unkillable.sh`. d25255d has it too.

Open.
