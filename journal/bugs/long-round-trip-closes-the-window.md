# A round trip of over a second closed the link's window

Found by a tester of the source. Script: `e2e/bugs/sites/long-round-trip-closes-the-window.sh`.

At 200 Mb/s and 1.1 s, 49 MiB crossed in a minute. d25255d sends 150 MiB in 10 s. By docs/link.md the source keeps the link full, and no document limits the round trip.

**The cause.** `internal/source/link/window.go:103` and `:124` take any trip over `longestTrip`, a second, for a queue, whatever the base. The window can't grow, and stays at 1 MiB.
In the tests' simulated path, a link of 1 Gb/s is 68% used in its first minute at 0.8 s, and under 1% at 1 s. It was 90% at both.

**The fix.** The bound is a second, or one and a half base round trips if that is more. The script's 150 MiB take 14 s, and the simulated path is 92% used at a round trip of 1 s.

Test: `TestALongRoundTripIsNoQueue`.
