# `estimate` waits while its user has eight warms under way on that worker

**Found by** the tester of the clients. It had no answer in 15 s, and would have none until a warm ends.

**Promise.** Only a ninth `warm` waits.

**Cause.** `Warm` in `internal/worker/agent/warm.go` gives `estimate` and `evict` the turns of `warm`.

**Script.** `e2e/bugs/reads/warms-hold-up-estimate.sh`.

**Fix.** Tasks that fetch nothing have eight turns of their own.

**Test.** Only the script.

**Cost.** A user's tasks can take twice the memory.
