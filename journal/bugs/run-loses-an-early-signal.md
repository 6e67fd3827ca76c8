# `run` loses a signal that comes as its command starts

**Found by** a tester of the clients. Of 150 jobs that got `SIGTERM` at a random moment of their start, 4 ran to their end, and `run` exited with 0. On a terminal the gap is longer, and the script hits it every time.

**Promise.** `run` passes signals on to its command.

**Cause.** `main` catches `SIGTERM` and `SIGINT` to cancel the verb's context (`cmd/farsnap/main.go:44`). Once `Prepare` has returned, nothing looks at that context: `Job.Run` takes none. The relay begins only at
`internal/worker/job/execute.go:51`, after `startWitness` has started a process and, on a terminal, waited for it. A signal between the two is caught and forgotten.

**Fix.** `Prepare` opens the relay's channel before it asks for the view, so such a signal waits there for the command. The witnesses start after the helper, so that they vouch for no signal that it has missed.

**Tests.** `TestASignalJustAfterTheGrantEndsTheJob`, and `e2e/bugs/mounts/run-loses-an-early-signal.sh`. d25255d passes that: it has no witness, so its gap is far shorter.
