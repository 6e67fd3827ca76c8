# A signal to a witness makes `run` drop the next one

**Found by** a tester of the workers. `SIGTERM` went to a job's newest farsnap process, which is a witness, and did nothing. Five seconds later, `SIGTERM` to `run` did nothing either.

**Promise.** `run` passes signals on.

**Cause.** `had` (`internal/worker/job/witness.go`) counted a signal that the witness had had however long ago, so `groupHad` took the second for the group's.

**Fix.** A witness reports each signal as it comes, and `run` notes when it heard of it. It counts for 2 s. The time is `run`'s own, so a signal to a stopped job still comes once.

**Cost.** If `run` takes over 2 s to get to its own copy of a group's signal, the command gets it twice. A signal to the inner witness alone still hides one to `run` within those 2 s.

**Tests.** `TestAWitnessVouchesOnlyForARecentSignal`, and `e2e/bugs/jobs/signal-to-a-witness-swallows-the-next.sh`.
