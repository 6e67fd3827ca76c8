# `run` doesn't pass on `SIGRTMIN`, `SIGABRT` and others

**Found by** a tester of the clients. `SIGRTMIN` and `SIGABRT` ended `run`, and its command was killed before its handler ran. `SIGXFSZ`, `SIGIO` and `SIGPROF` were dropped.

**Promise.** `run` passes signals on to its command, except those that stop a process.

**Cause.** They aren't in `relayed` (`internal/worker/job/execute.go:18`), whose real-time signals start at 35. glibc's `SIGRTMIN` is 34, which Go's runtime leaves at its default action.

**Script.** `e2e/bugs/clients/run-keeps-some-signals.sh`. d25255d has it too.

**Fix.** `relayed` now has all that `os/signal` can report, even a fault's signal if a process has sent it. It can't report `SIGRTMIN` or `SIGPROF`, so those get handlers that the kernel calls directly (`job/reserved.go`).
`SIGCHLD`, `SIGPIPE` and `SIGURG` can't be told from those that `run` gets in its own work, and stay with it. **Test:** `TestSignalsThatGoKeepsOrDiesOfArePassedOn`.
