# A new `agent.dir` leaves the mounts waiting

**Found by** a tester of jobs. The agent was restarted with another `agent.dir`, as an operator might when its disk is full. A read in an earlier mount waited, `status` had no problem, and `unmount` said that no view was there.

**Promise.** Mounts outlive the agent's restart, `status` says why one waits, and `unmount` always works.

**Cause.** The keeper's socket and the records lie in `agent.dir`, so `start` (`internal/worker/agent/agent.go`) begins a second keeper. The first holds the devices for an agent that never comes. d25255d has it too.

**Fix.** A keeper's arguments name its agent's config file. An agent refuses to start while a keeper of its config has mounts in another directory, and says how to serve or end them.
It can't recognise an earlier release's keeper, or one whose config has moved too.

**Test.** `e2e/bugs/mounts/new-agent-dir-strands-mounts.sh`.
