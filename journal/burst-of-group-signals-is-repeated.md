# A burst of one signal to a job's group is partly repeated

**Found by** a tester of jobs. A job's process group was sent one real-time signal 20 times, half a millisecond apart, and the command got 35 or 36. It got 20 without `run`, and with d25255d. Twenty of `SIGUSR1`, 20 ms apart, came once each.

**Promise.** `run` doesn't repeat a signal that was sent to the whole group ([jobs](../docs/jobs.md)).

**Cause.** A witness's `seen` has one entry for each signal, not a count, and `had` deletes it (`internal/worker/job/witness.go`). So the first question uses up all that came meanwhile, and `run` takes its other copies for its own, and passes them on.

**Test.** `e2e/bugs/jobs/burst-of-group-signals-is-repeated.sh`.

Open.
