# A second fault skips its timeout

A tester of the promises found it with `e2e/record`, seed 150021. Script: `e2e/bugs/mounts/second-fault-skips-its-timeout.sh`.

With the source down and a read timeout of 1 s, a Go job's mapped read timed out. It touched the page again 59 ms later, and got `SIGBUS` in 10 ms.
No bytes are wrong. It breaks `pinned-stays`, and the promise that a read fails only once it has waited for its timeout.

**Cause.** A page fault starts afresh if a signal came while it waited. So `internal/worker/fusefs/retry.go` remembers a reader that has timed out with a signal pending, and fails its next tries quickly.
It went on doing so for `retryWindow` after the fault has ended, and a new fault at the same instruction and stack address looks the same.

**Fix.** A lone reader is forgotten after its fault's last try. The first try holds the mapping's lock, and the other two the process's, so `/proc/TID/stack` tells them apart.

Twelve jobs at a time each faulted twice, with a timeout of 1 s and a signal every 0.5, 2 or 10 ms, on a busy machine:

| Variant | Early second faults, of 36 | Slowest first fault |
|---|---|---|
| Before | 36 | 2.3 s |
| Forget after two tries without a signal, and one more | 5 | 4.2 s. A signal just after a reply restarts the fault unseen |
| Forget after two tries with one stack, other than the first's. Kept | 0 | 2.2 s |

Reading the stack for every try slowed them: with a signal every 0.3 ms, the slowest first fault took 13.6 s in place of 5.8. So it is read for 100 tries, which gave 5.4 s against 4.4.

**Tests.** `TestAReaderIsForgottenOnlyAfterItsFaultsLastTry` and `TestOnlyALoneReadersFirstTriesAreFollowed`. Only the script checks the kernel's stacks.

**Cost.** One more read in `/proc` for each of those tries. [Some cases remain](late-signal-skips-the-next-faults-timeout.md).

A second reader found the script with one signal less strict than its first version, which sent one every 37 ms. That is kept as `second-fault-amid-steady-signals.sh`, and held in 108 runs. [The open case](late-signal-skips-the-next-faults-timeout.md) could meet it by chance.
