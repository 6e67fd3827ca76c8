# With the agent down, a task behind another's lookup drains its node

**Found by** a tester of the clients. Two tasks of an array ran on one node. The agent was killed, and both then looked up one name. The second was cancelled, outlived `SIGKILL`, and Slurm drained the node with "Kill task failed". With two names it dies at once.

**Promise.** With the agent dead, `scancel` still works, and no outage drains a node. A process behind another's lookup dies within a few seconds.

**Cause.** One user's jobs on one pin shared a view, so the second slept on the kernel's lock for that name. Only the agent frees such a waiter (`internal/worker/fusefs/unlock.go`), and the keeper answers nothing.

**Fix.** Each Slurm step has a view of its own (`apartFrom`, `internal/worker/agent/views.go`). Its tasks still share that, since Slurm kills them together, which frees the lock.

**Cost.** Steps on one node no longer share the kernel's cache: each reads a file from the agent, and keeps its own pages of it. That wasn't measured.

**What is left.** [`run` jobs on one pin](dead-agent-keeps-a-second-run-unkillable.md) still share.

**Tests.** `TestASlurmStepSharesItsViewOnlyAmongItsOwnTasks`, and `e2e/bugs/users/dead-agent-keeps-a-second-task-unkillable.sh`.
