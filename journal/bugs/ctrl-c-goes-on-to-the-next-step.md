# Ctrl-C ends one `run`, and the script goes on

**Found by** a tester of the workers. In `farsnap run -- train; publish`, or a loop of `run`s, Ctrl-C killed the command and bash started the next step. Without `run`, the script ends.

**Promise.** `run` passes signals on, and exits with its command's status.

**Cause.** `supervise`, at `internal/worker/job/execute.go:72`, turns a death by a signal into an ordinary exit with 128 plus its number. Bash ends its script only if the child died of `SIGINT`.
If `run` died of that signal once it has returned its view, `$?` would still be 130.

**Script.** `e2e/bugs/jobs/ctrl-c-goes-on-to-the-next-step.sh`. d25255d has it too.

**Fix.** If the command died of `SIGINT`, and the witness shows that this came from the terminal, `run` dies of it too, once it has returned its view. After a `SIGINT` for `run` or the command alone, or without
a terminal, it exits with 130 as before. **Test:** `TestRunDiesOfCtrlCOnlyIfItsCommandDoes`.
