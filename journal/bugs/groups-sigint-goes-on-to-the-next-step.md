# Without a terminal, an interrupted script goes on

**Found by** a tester of the workers. A supervisor sent `SIGINT` to the process group of `farsnap run -- train; publish`. That killed the command, but bash ran the next step and exited with 0. Without `run`, the script ends.

**Promise.** `run` passes signals on, and exits with its command's status.

**Cause.** [The fix for Ctrl-C](ctrl-c-goes-on-to-the-next-step.md) left this case out, since only a terminal's signal could be told to be the group's. The witnesses came to tell that without one, but
`supervise` (`internal/worker/job/execute.go`) still asked for a terminal.

**Fix.** `run` dies of `SIGINT` whenever its group had that and its command died of it.

**Tests.** `TestRunDiesOfItsGroupsInterruptWithoutATerminal`, and `e2e/bugs/jobs/groups-sigint-goes-on-to-the-next-step.sh`.
