# After Ctrl-C, `SIGTERM` doesn't end a waiting job

**Found by** a tester of the clients. With the link cut, a Python job waited for a cold file. Ctrl-C did nothing, and nor did 20 `SIGTERM`s after it. Without the Ctrl-C, the first ended the job. `SIGKILL` always does.

**Promise.** A waiting process can be killed, and that takes `SIGKILL` only under a debugger (`docs/jobs.md`).

**Cause.** The reader sleeps on the page that read-ahead has locked, so the agent gets no interrupt, and `endIfKilled` (`internal/worker/fusefs/call.go`) never runs. Linux turns `SIGTERM` into a kill only for a thread that has no signal pending, and the caught `SIGINT`
stays pending. Any caught signal does the same to a process of one thread, such as a timer's.

**Not tried.** Failing the read-ahead would free the reader that began it, but not one that waits behind a healthy reader. For that one, the agent would have to send `SIGKILL` itself.

**Script.** `e2e/bugs/users/ctrl-c-makes-a-waiter-deaf.sh`. d25255d has it too.

Open.
