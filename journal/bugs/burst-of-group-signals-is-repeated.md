# A burst of one signal to a job's group is partly repeated

**Found by** a tester of jobs. A job's process group was sent one real-time signal 20 times, half a millisecond apart, and the command got 35 or 36. It got 20 without `run`, and with d25255d. Twenty of `SIGUSR1`, 20 ms apart, came once each.

**Promise.** `run` doesn't repeat a signal that was sent to the whole group ([jobs](../../docs/jobs.md)).

**Cause.** A witness's `seen` has one entry for each signal, not a count, and `had` deletes it (`internal/worker/job/witness.go`). So the first question uses up all that came meanwhile, and `run` takes its other copies for its own, and passes them on.

**Fix.** `run` notes when each copy arrives. A witness vouches for all that arrive up to 0.1 s after its own last. A count wouldn't do, since the kernel and Go's runtime merge copies differently in each process.

**Rejected.** If the command took the place of `run`'s process, nothing would need passing on. But `run` could then not fail a command that exits with 0 just after losing its view, nor exit with 128 plus a signal, as d25255d promises.
Nor can `run` leave the group, since it may lead a session.

**Cost.** A signal to `run` alone is dropped if the group had the same one within 0.1 s.

**Tests.** `TestAWitnessVouchesForAWholeBurstAndNoMore`, and `e2e/bugs/jobs/burst-of-group-signals-is-repeated.sh`.
