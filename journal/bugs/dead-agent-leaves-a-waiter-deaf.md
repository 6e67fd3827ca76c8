# With the agent down, a caught signal makes a waiter deaf

**Found by** a tester of jobs, in what [the fix for Ctrl-C](ctrl-c-makes-a-waiter-deaf.md) left. With the agent down, a process in `stat` got a signal that it catches. It still lived 20 s after a `SIGTERM`. `SIGKILL` works.

**Promise.** A waiting process can be killed, even one that has caught a signal meanwhile.

**Cause.** Linux turns `SIGTERM` into a kill only for a thread with no signal pending. The agent makes up for that (`internal/worker/fusefs/deaf.go`, `endIfKilled`), and the keeper doesn't. d25255d has it too.

**Fix.** The keeper fails the requests of a thread that has a fatal signal pending, and kills one that sleeps behind another's read (`freeDeaf`).

**Test.** `TestAFatalSignalAfterACaughtOneEndsAWaitWithoutAnAgent` and `e2e/bugs/mounts/dead-agent-leaves-a-waiter-deaf.sh`.
