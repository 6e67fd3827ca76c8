# `run` drops ignored signals, so Ctrl-C kills a script's background job

**Found by** a tester of the workers. A script ran `farsnap run -- job & tail -f log`. Ctrl-C ended `tail` and the job. Without `run` the job goes on, since `&` in a script makes it ignore `SIGINT` and `SIGQUIT`.

**Promise.** `run` passes signals on to a command that is otherwise an ordinary child.

**Cause.** `main`, at `cmd/farsnap/main.go:44`, catches `SIGINT` even if it was ignored, so `signal.Ignored` at `internal/worker/job/execute.go:50` is false, and the command starts with the default action.
Go's runtime likewise replaces an inherited `SIG_IGN` for most others before `main` runs. After `trap '' HUP INT QUIT PIPE TERM USR1 USR2 ALRM XFSZ`, the command ignores only `SIGHUP`.

**Script.** `e2e/bugs/jobs/ctrl-c-kills-a-background-job.sh`. d25255d has it too.

**Fix.** `run` notes before `main` whether `SIGINT` and `SIGHUP` were ignored, and starts its command so. It then passes both on, since the command may yet catch them.
**Test:** `TestTheCommandInheritsAnIgnoredInterruptOrHangup`. The other signals are [still open](run-drops-other-ignored-signals.md).
