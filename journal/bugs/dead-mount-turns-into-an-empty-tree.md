# A dead `mount` turns into an empty tree

**Found by** a tester of jobs. The agent and its keeper were killed together, as by `systemctl kill`. After the agent's restart, a job that had listed three shards in a `mount` listed none, with no error. Emptying `agent.dir` while the agent was down did the same.

**Promise.** After a failure a call waits or fails, and a `mount` shows until it is unmounted.

**Cause.** `resume` (`internal/worker/agent/views.go`) destroys a view that has no device or no record. `mounts.Destroy` detaches the user's copy too, which bares the empty directory. Left in place, it would give `ENOTCONN`. d25255d has it too.

**Fix** (`internal/worker/agent/dead.go`). Such a view loses its pin, but its mounts and record stay until the last mount has gone. So does one whose connection was aborted from outside, which had the same fault.

**Cost.** The path must be unmounted before it can be mounted again.

**Test.** `TestADeadMountFailsUntilItIsUnmounted` and `e2e/bugs/mounts/dead-mount-turns-into-an-empty-tree.sh`.
