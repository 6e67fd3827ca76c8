# A second fault skips its timeout

A tester of the promises found it with `e2e/record`, seed 150021. Script: `e2e/bugs/record/second-fault-skips-its-timeout.sh`.

With the source down and a read timeout of 1 s, a Go job's mapped read timed out. It touched the page again 59 ms later, and got `SIGBUS` in 10 ms.
No bytes are wrong. It breaks `pinned-stays`, and the promise that a read fails only once it has waited for its timeout.

**Cause.** A page fault starts afresh if a signal came while it waited. So `internal/worker/fusefs/retry.go` remembers a reader that has timed out with a signal pending, and fails its next tries quickly.
It goes on doing so for `retryWindow` after the fault has ended, and a new fault at the same instruction and stack address looks the same.

Open.
