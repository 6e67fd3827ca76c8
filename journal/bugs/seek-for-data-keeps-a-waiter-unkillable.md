# A seek for data keeps a waiter unkillable

**Found by** a tester of the workers' fixes. The agent restarted with the catalog node down, and two processes asked for `SEEK_DATA` in one cached file. The second couldn't be killed. That breaks MOUNT9. It is what [the fix for seeks](seek-keeps-a-cancelled-job-alive.md) left.

**Cause.** The first holds the inode's lock, while the agent waits for the file's entry. Only the keeper answers such a seek without it (`seekUnknown`, in `internal/worker/fusefs/unserved.go`).

**Script.** `e2e/bugs/mounts/seek-for-data-keeps-a-waiter-unkillable.sh`.

Fixed since, by [the rule for failed reads](../failed-reads.md).
