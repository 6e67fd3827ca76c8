# If `keeper.sock` was removed, the agent's next restart ends all mounts, and reads of their open files come back short

**Found by** the tester of the clients. `dd` copied 12 KiB of 4 MiB, and exited with 0, though the keeper had lived.

**Promise.** Mounts and open files outlive the agent's restart. No read returns a part of its bytes.

**Cause.** `dial` in `internal/worker/keeper/keeper.go` takes a missing socket for no keeper, and neither process makes it again. `buryLocked` in `internal/worker/agent/dead.go` then aborts the live mounts.

**Script.** `e2e/bugs/reads/removed-keeper-socket-cuts-a-read-short.sh`.

**Fix.** An agent that finds no socket looks for its keeper's process, and has it listen again by `SIGUSR1`.

**Test.** `TestAMountThatLosesItsAgentsFilesCutsNoReadShort`.

**Cost.** An earlier release's keeper ignores that, which delays such a start by 3 s.
