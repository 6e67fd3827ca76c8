# After Ctrl-C, `SIGTERM` doesn't end a waiting job

**Found by** a tester of the clients. With the link cut, a Python job waited for a cold file. Ctrl-C did nothing, and nor did 20 `SIGTERM`s after it. Without the Ctrl-C, the first ended the job. `SIGKILL` always does.

**Promise.** A waiting process can be killed, and that takes `SIGKILL` only under a debugger (`docs/jobs.md`).

**Cause.** The reader sleeps on the page that read-ahead has locked, so the agent gets no interrupt, and `endIfKilled` (`internal/worker/fusefs/call.go`) never runs. Linux turns `SIGTERM` into a kill only for a thread that has no signal pending, and the caught `SIGINT`
stays pending. Any caught signal does the same to a process of one thread, such as a timer's.

**Fix.** While a read has waited for 2 s, the agent looks for a thread that has a fatal signal pending, sleeps on a page, and has that file open or mapped (`fusefs/deaf.go`). It fails the file's read-ahead.
The thread then asks for itself, and dies of its own signal. Another reader's own request can't be failed, so a thread that still sleeps 2 s later gets `SIGKILL`.
No other signal can wake it: see `wants_signal` in `kernel/signal.c`.

**Cost.** Such a process takes 2 to 6 s to die, and behind another reader its status shows `SIGKILL`. While reads stall, each view reads every process's status once in 2 s. The keeper [does the like](dead-agent-leaves-a-waiter-deaf.md).

**Tests.** `TestAFatalSignalAfterACaughtOneEndsAWaitForAPage`, and `e2e/bugs/mounts/ctrl-c-makes-a-waiter-deaf.sh`. d25255d has the bug too.
