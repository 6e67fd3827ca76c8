# A late signal skips the next fault's timeout

The fixer of [a second fault's timeout](second-fault-skips-its-timeout.md) found it. Script: `e2e/bugs/mounts/late-signal-skips-the-next-faults-timeout.sh`.

A job's only signal comes during the last try of a page fault that times out. It survives the `SIGBUS`, touches the page again, and gets the next in 12 ms of a 1 s timeout.
No bytes are wrong. It breaks the promise that a read fails only once it has waited for its timeout.

**Cause.** `failures.add` in `internal/worker/fusefs/retry.go` expects the signal to restart the fault, and takes the next one within `faultWindow` for that.
The agent also misses a fault's end after 100 tries, as with a signal every 0.3 ms. By reading, so it does if several readers share the page, or the kernel shows no stacks or has no lock for each mapping, as in 6.1.

**Attempts.** A request doesn't say which try it is. Counting tries still failed some faults early, and gave others more timeouts. The stack tells only once a restart has shown that of a first try.

Fixed since, by [the rule for failed reads](../failed-reads.md).
