# With the agent down, a job that has yet to close a file can't be killed

**Found by** a tester of the clients. A Slurm job had one file of its view open, as with `tar xf` or one large data set. The agent was killed, and the job cancelled. Its process outlived `SIGKILL` in `fuse_flush`, and Slurm drained the node with "Kill task failed".
Under `run`, after the agent's orderly stop, the process likewise stays until an agent is back.

**Promise.** With the agent dead, `scancel` still works, and no outage drains a node. A waiting process can be killed.

**Cause.** The kernel stops sending `FLUSH` only once it has had `ENOSYS` for one (`internal/worker/fusefs/protocol.go:200`). So a view's first `close`, which may be that of a dying process, sends one, and that request can't be interrupted.
If any file of the view has been closed before, the job dies at once.

**Fix.** Each master has an empty file beside `top`, which the copier opens and closes before any job has the view (`mounts.Primer`). That costs a few requests for each new view. A view from before the upgrade gets it with its next use.

**Tests.** `TestAProcessWithAViewsFirstFileCanBeKilledWithoutAnAgent`, and `e2e/bugs/mounts/first-close-makes-a-job-unkillable.sh`. d25255d has the bug too.
