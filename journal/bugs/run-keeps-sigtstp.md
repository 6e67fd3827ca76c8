# `run` didn't pass on SIGTSTP

**Found by** a tester of the clients, from reading. `SIGTSTP` sent to `run` alone stopped it, and its command went on. Ctrl-Z was unaffected, as it goes to the whole group. Script: `jobs/run-keeps-sigtstp.sh`.

**What failed.** Catching the signal, passing it on and then stopping caused two hangs in plain use: [one](quick-continue-leaves-a-job-stopped.md) and [another](ctrl-z-hangs-a-command-substitution.md).
A handler can't tell whether a `SIGCONT` came before or after the signal.

**Fix.** `run` still leaves the signal to the kernel. Its witness, a child that is now always started, sees in `/proc` that `run` has stopped, and sends the command `SIGTSTP` (`job/stop.go`). It then looks again, and sends `SIGCONT` if `run`
has gone on meanwhile. The first version missed a stop that closely followed a `SIGCONT`, so `run` now tells the witness of each. **Test:** `TestACommandStopsAndGoesOnWithRun`.

**Cost.** One more idle process for each `run` without a terminal, which reads one file five times a second. The command stops up to 0.4 s late. `SIGSTOP` to `run` also reaches it as `SIGTSTP`.
