# With the agent down, a killed task waits a second for each task before it

**Found by** a tester of jobs, in what [the keeper's unlocking](dead-agent-keeps-a-second-task-unkillable.md) left. With the agent down, 60 tasks looked up one name. Four more did, and were killed. They lived on for 46 and 56 s, and for 2 s behind two tasks. Slurm by default drains a node after 60 s.

**Promise.** A process that waits behind another's lookup dies within a few seconds ([jobs](../../docs/jobs.md)).

**Cause.** When a lookup is sent back, the next in line takes the lock, and must be sent back in its turn. The agent then looks every 50 ms (`unlockInterval`). The keeper calls `fusefs.Unlock` only once in each `pruneInterval` (`serve`, `internal/worker/keeper/process.go`). With d25255d they never die before the agent is back.

**Test.** `e2e/bugs/mounts/dead-agent-frees-one-waiter-a-second.sh`.

**Fix.** After the keeper has sent a lookup back, it too looks again in `unlockInterval`. The tasks died within 1 s, against 52 s.
