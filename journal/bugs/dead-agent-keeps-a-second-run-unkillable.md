# With the agent down, a `run` behind another's lookup can't be killed

**Found by** a developer, who was trying to fix [the same bug in Slurm's steps](dead-agent-keeps-a-second-task-unkillable.md). Two `run` jobs of one user were on one pin. The agent was killed, and both looked up one name. The second outlived `SIGKILL`.

**Promise.** A process behind another's lookup dies within a few seconds.

**Cause.** The jobs share a view, and so the kernel's lock for that name. Only the agent frees such a waiter. Killing the first job does too. If two Slurm jobs start those `run`s themselves, this can still drain a node.

**Fix.** The keeper sends such lookups back, [as for Slurm's steps](dead-agent-keeps-a-second-task-unkillable.md).

**Tests.** `TestAProcessBehindALookupCanBeKilledWithoutAnAgent`, and `e2e/bugs/mounts/dead-agent-keeps-a-second-run-unkillable.sh`.
