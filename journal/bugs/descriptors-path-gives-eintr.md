# A path through a descriptor turns a read timeout into `EINTR`

Found by a tester of the clients, who killed some of a job's processes while the catalog node was paused. Script: `e2e/bugs/mounts/descriptors-path-gives-eintr.sh`.

Under `--read-timeout`, a `stat` of `/dev/fd/3/set/last` waits, and a process behind it is killed. The `stat` ends with `EINTR`, though it had no signal. That breaks MOUNT7, which promises `EIO`.

**Cause.** This is the case that [an earlier fix](timeout-keeps-waiters-unkillable.md) left. `thread.walkStarts` (`internal/worker/fusefs/unlock.go`) doesn't know of a directory that the path reaches
through `/proc/PID/fd`, so the second walk begins with a lookup, which `holdIfSentBack` ends with `EINTR`. d25255d passes, since it sends no lookup back under a timeout.

**Fix.** `sendBack` also expires every directory that the thread has open, and those above the name that the agent has in memory. The latter covers a path through another process's descriptor.

**Test.** `TestUnderAReadTimeoutAThreadBehindALookupCanBeKilled`.
