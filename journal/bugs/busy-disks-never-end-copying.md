# On busy disks, second copies never catch up

**Found by** CI. In `TestEveryPromiseHoldsThroughFaults/synthetic`, the stores were still repairing two minutes after the faults had healed, and reported no problem.

**Reproduced** by running that check on a loop disk of 120 MB/s or 3,000 writes a second. The three stores were then never all sound, in 870 samples of 90 s. A build that printed each reason showed up to 6,600 blocks
that had been answered without their copy. CI's own disk wasn't measured.

**Cause.** A second copy was written only when no fetch waited, or one frame in eight batches. Once one was 0.5 s late, no fetch waited for its copy any more. So look-ahead took the whole disk,
and the copies fell behind for as long as it lasted. The repair of evacuated data also queued behind those fetches, for seconds, once for each of 45 claims.

**Fix.** Fresh copies are written ahead of fetches that nobody is blocked on. Such a fetch also waits for its copy as long as its own write took, beside the 0.5 s.
Those fetches take turns by job. Without that, the whole check at 120 MB/s failed `kept-stays`: a rule's few new files always waited behind look-ahead until the next snapshot had come.

| Tried, once each beside other load | Sound samples of about 850, at 100 MB/s | At 4,000 writes a second |
|---|---|---|
| Only the order of writes | 65 | 0 |
| That, and no prefetch while a copy is late. One slow store would slow all others | 215 | 36 |
| That order, and the longer wait. Chosen | 284 | 142 |

These were without the turns. A first try throttled the check's cgroup and showed nothing: its nodes write through loop devices, whose threads are outside it.

**Tests.** `TestCopiesDoNotWaitBehindABusyDisksFetches`, `TestPrefetchWaitsForACopyAsLongAsItsOwnDiskTook`, `TestNeitherSecondCopiesNorFetchesStarve`, `TestJobsTakeTurnsAtBulkWrites`. The check is unchanged.

**Cost.** Where disks are the limit, a cold stream or `warm` with two copies gets half of their rate. It used to get nearly all, with one copy. A stream can wait over 0.5 s for a slow second store, if its owner's disk is slow too.
A `warm` that doesn't fit in two copies leaves less of itself hydrated, since both copies are now evicted together: 218 of 250 blocks in `retire-into-full-stores`, against 244. That script's set-up relied on the lag. Asking for 200 blocks in place of 230 made it a weak guard, as a tester showed. It now warms with one copy and lets repair fill the stores, and fails on d25255d in 4 runs of 5.
