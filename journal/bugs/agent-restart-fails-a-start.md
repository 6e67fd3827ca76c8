# A `mount` failed when the agent restarted (K37)

Found by a tester of the known bugs. With the agent killed 20 times, a fifth to a third of the `mount` commands failed. Only `run` repeated its call.

`mount`, `unmount` and `pin` now do. A `mount` names its use with a UUID, by which the next agent finds a mount that the last one had attached. `TestUsesOfOnePin` shows
that.

At first a `mount` with no agent said both that it was waiting and that it had failed, as both came after 5 s. A command now says nothing of a wait while the agent is
away.

Script: `e2e/bugs/jobs/agent-restart-fails-a-start.sh`.
