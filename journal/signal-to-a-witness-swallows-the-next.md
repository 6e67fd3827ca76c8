# A signal to a witness makes `run` drop the next one

**Found by** a tester of the workers. `SIGTERM` went to a job's newest farsnap process, which is a witness, and did nothing. Five seconds later, `SIGTERM` to `run` did nothing either.

**Promise.** `run` passes signals on.

**Cause.** `had`, at `internal/worker/job/witness.go:119`, counts a signal that the witness has had however long ago, so `groupHad` takes the second for the group's.

**Script.** `e2e/bugs/jobs/signal-to-a-witness-swallows-the-next.sh`. d25255d has no witness, and passes.

Open.
