# A signal to a job's group reaches the command twice

**Found by** a tester of the workers. The command got the group's signal, and `run` passed its own copy on. Only `SIGINT` and `SIGQUIT` on a terminal were spared that.

**Cause.** Nothing in a signal says whether it was sent to a group. `run` asked its witness about those two only, since `pkill -USR1 farsnap` reaches `run` and the witness but not the command, which would then get nothing.

**Fix.** A second witness has a group of its own. A signal is the group's if the first had it and the second didn't, and `run` asks about all but `SIGCONT`. It asks through a pipe, where it used signal 64.
The command starts once both are ready.

**What is left.** A sender that signals each process by itself, as systemd does with a control group, [still reached the command twice](signal-to-each-process-comes-twice.md), which was fixed later.

**Cost.** One more idle process for each job. Its start waits for the two, and each signal for their answers.

**The raw handlers** of `job/reserved.go` now write to a pipe, so `SIGPROF` and `SIGRTMIN` take the same path. Nothing plainer exists: in Go 1.26, `sigenable` skips the first, the second lacks `_SigNotify`, and both are unblocked on every
thread, which rules out `signalfd`. Disassembled for amd64 and arm64, with and without optimisation, they call only the raw system call, and use no goroutine and no stack check. They copy the runtime's flags and restorer. They weren't run on arm64.

**Tests.** `TestASignalToTheGroupOrByNameComesOnce`, and `e2e/bugs/jobs/groups-signal-comes-twice.sh`.
