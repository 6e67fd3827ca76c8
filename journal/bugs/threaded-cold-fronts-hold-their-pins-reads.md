# Cold fronts with threads hold hydrated reads on their own pin

**Found by** a tester of the readers. Twelve workers read hydrated images and cold labels, each with a pool of two threads. A second job on their pin took 66 s for 2,400 images, and 2.6 s alone. It was held too when each worker had one thread, and left out one sample in 24. That breaks READ6. d25255d has it too.

**Cause.** Probably the limit of [the last fix](eight-cold-fronts-hold-their-pins-reads.md), though that wasn't traced. `window.skips` (`internal/reader/prefetch/window.go`) is true if one of the last 64 blocks is unread, as it is when threads read out of order. The first job then has a front of the second one's manner, and `mayExtend` refuses the offer.

**Fix.** An offer says how many of those blocks are unread, and each power of two is a manner of its own. The reads took 6 s.

**Cost.** A job can gain 15 more fronts, where it could gain three, if its workers differ that much.

**Test.** `TestOneJobsOffersToOvertakeColdFrontsAreBounded` and `e2e/bugs/crowd/threaded-cold-fronts-hold-their-pins-reads.sh`.

## It came back, now and then

One run took 17.1 s. We suspected the timeouts that stretch with lag, and logged all offers in about 35 runs: none of 8,076 was stretched. No run failed, but the second job went up to 3.3 s without an offer, where its credit lasts 1 s.

**Cause.** A follower could offer only from the list's very end. The list mostly ends with the label that the fronts wait for, which the second job never reads. So it needed the luck of a report that ended with an image, and nothing bounded that wait.

| Two runs at once, on three cores | Runs | Median | Worst |
|---|---|---|---|
| Before | 36 | 3.6 s | 7.4 s |
| **Out of credit, a view that skips an eighth of the files leaves out the last ones** (`skipToEnd`) | 9 | 2.2 s | 2.8 s |
| It also asks the stores, and doesn't wait for the last packs | 8 | 2.3 s | 2.8 s |

The last gained nothing, and was taken out. The rows leave out seven earlier runs that shared the cores with builds or other labs, and took up to 7.8 s.

**Test.** `TestAFollowerThatSkipsTheLastFileOffersToLead`.
