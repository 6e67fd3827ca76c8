# A cached read keeps a waiter unkillable

**Shown by** a tester of page faults. With the agent down, two processes read cached bytes of a long file through one descriptor, in a view with a read timeout. The second still slept in `fdget_pos` 15 s after `SIGKILL`. That breaks MOUNT9.

**Cause**, by reading. The first holds the lock of the file's position, and waits in the request for attributes that comes before each read. `seekUnknown`, in `internal/worker/fusefs/unserved.go`, answers such a request only for a seek.

**Script.** `e2e/bugs/mounts/cached-read-keeps-a-waiter-unkillable.sh`.

Fixed since, by [the rule for failed reads](../failed-reads.md).
