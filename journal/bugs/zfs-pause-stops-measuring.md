# A stall left a ZFS source's figures stale for ten times as long

**Found by** a fixer, while tracing a failure of `TestASiteEvacuatesWhatPassesTheBudget` in CI. The emulated machine got 15% of a CPU for 150 s. For the five minutes after that,
`holds` gave 0 B for a pinned snapshot of 25 MiB, and `?` for the newest. It showed in two runs of two. The budget rests on those figures.

**Promise.** Pins don't fill the source.

**Cause.** The driver rested ten times as long as its last measurement had taken, without limit. A pause or a hung pool of an hour could stop measuring for ten.

**Fix.** It rests 30 s at most (`restAfter` in `internal/source/driver/zfs/space.go`).

**Test.** `TestAPauseDuringAMeasurementDoesNotPutOffTheNext`. Under the same stall, the whole site's test now passes.

**Cost.** Where a measurement takes over 3 s, measuring takes more than a tenth of the time.

**Left as they are.** The btrfs meter has such a rest too, but any change of the holds ends it. So has a failed `Rehold`, which may walk the whole tree under a lock.

## The failure in CI

There, the source missed a deadline in a TLS handshake, and the lone catalog node missed its own commits. We put that down to emulation:

- Neither waits for `zfs`, and the copy of the catalog is written without the daemon's lock.
- The five daemons' timers alone take about 85% of the one emulated CPU. No process stood out in `top`. On a real CPU the four of a small idle site take 5.7% together, and took 4.3% in d25255d.
- With the machine held to 40% of a CPU, the evacuation was as late as in CI, and the test passed. At 15%, the daemons logged the same "can't reach the source" before any copy was due, and recovered when the CPU was back.
- Unhindered, it passed three times of three.
