# With the agent down, a task behind another's lookup drains its node

**Found by** a tester of the clients. Two tasks of an array ran on one node. The agent was killed, and both then looked up one name. The second was cancelled, outlived `SIGKILL`, and Slurm drained the node with "Kill task failed". With two names it dies at once.

**Promise.** With the agent dead, `scancel` still works, and no outage drains a node. A process behind another's lookup dies within a few seconds.

**Cause.** One user's jobs on one pin share a view (`findLocked`, `internal/worker/agent/views.go:36`), so the second sleeps on the kernel's lock for that name. Only the agent frees such a waiter (`internal/worker/fusefs/unlock.go`), and the keeper answers nothing.

**Tried and undone.** With a view for each step the script held, but [each task of an array then kept its own copy of a file in memory](array-tasks-each-keep-a-copy.md). That needs no fault, so it was the worse bug.

**Not tried.** The keeper could send such lookups back, but it would then have to serve.

**Script.** `e2e/bugs/users/dead-agent-keeps-a-second-task-unkillable.sh`. d25255d has it too.

Open.
