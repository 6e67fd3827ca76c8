# After the agent restarts, a Slurm step isn't told why it waits

**Found by** a tester of the clients. The agent restarted during a job, and the link was cut later. The job waited for 45 s without a word. Without the restart it is told within ten.

**Promise.** Slurm jobs are told why they wait, unless they have `--pty`.

**Cause.** The pipe to the step's stderr is held only by the agent that granted the view (`internal/worker/agent/advise.go:38`), and the next one doesn't get it. For the same reason a step is never told that the agent is down, as a job under `run` is.

**Fix.** The step's own watcher gives the advice, and asks the agent every 2 s, as `run` does. So a step also hears that the agent is down. The agent no longer serves `Advise`.

**Tests.** `TestAStepIsToldWhyItWaits`, and `e2e/bugs/mounts/restart-ends-a-steps-advice.sh`. d25255d has the bug too.
