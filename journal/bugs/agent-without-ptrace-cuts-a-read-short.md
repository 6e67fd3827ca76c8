# If the agent lacks `CAP_SYS_PTRACE`, as in a container with only the `CAP_SYS_ADMIN` that it asks for, users' failed reads come back short, and `run` exits with 0

**Found by** the tester of the clients. After a hold was broken, a user's `dd` copied 4 of 100 MiB with no error. Nothing was said.

**Promise.** A read never returns part of its bytes. After a failed read, `run` never exits with 0.

**Cause.** Linux hides another user's `stack`, `syscall` and `wchan` from such an agent, so `awaited` in `internal/worker/fusefs/failure.go` takes every failed read for read-ahead. `mounts.Check` doesn't ask for that capability.

**Script.** `e2e/bugs/reads/agent-without-ptrace-cuts-a-read-short.sh`.

**Fix.** The agent and `doctor` refuse without `CAP_SYS_PTRACE` and `CAP_KILL`.

**Test.** `TestAnAgentMustBeAbleToSeeItsReaders`.

**Cost.** A container needs those.
