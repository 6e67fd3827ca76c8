# With the agent down, a task behind another's lookup drains its node

**Found by** a tester of the clients. Two tasks of an array ran on one node. The agent was killed, and both then looked up one name. The second was cancelled, outlived `SIGKILL`, and Slurm drained the node with "Kill task failed". With two names it dies at once.

**Promise.** With the agent dead, `scancel` still works, and no outage drains a node. A process behind another's lookup dies within a few seconds.

**Cause.** One user's jobs on one pin share a view (`findLocked`, `internal/worker/agent/views.go:36`), so the second sleeps on the kernel's lock for that name. Only the agent frees such a waiter (`internal/worker/fusefs/unlock.go`), and the keeper answers nothing.

**Tried and undone.** With a view for each step the script held, but [each task of an array then kept its own copy of a file in memory](array-tasks-each-keep-a-copy.md). That needs no fault, so it was the worse bug.

**Fix.** While no agent runs and requests wait, the keeper looks each second for a killed thread at a lock. If there is one, it reads the requests, sends lookups back as an agent does, and has the kernel queue the rest
again (`fusefs/unserved.go`). It writes `views/ID.walks` first, so that the next agent sends none back twice.

**Cost.** It takes Linux 6.9, and a keeper of this release. From then until the agent is back, walks through the directories where those lookups began wait too, even for cached names.
A process that is killed in the moment when the keeper holds its request may wait for the agent.

**Tests.** `TestAProcessBehindALookupCanBeKilledWithoutAnAgent`, and `e2e/bugs/mounts/dead-agent-keeps-a-second-task-unkillable.sh`. d25255d has the bug too.
