# Cold fronts with threads hold hydrated reads on their own pin

**Found by** a tester of the readers. Twelve workers read hydrated images and cold labels, each with a pool of two threads. A second job on their pin took 66 s for 2,400 images, and 2.6 s alone. It was held too when each worker had one thread, and left out one sample in 24. That breaks READ6. d25255d has it too.

**Cause.** Probably the limit of [the last fix](eight-cold-fronts-hold-their-pins-reads.md), though that wasn't traced. `window.skips` (`internal/reader/prefetch/window.go`) is true if one of the last 64 blocks is unread, as it is when threads read out of order. The first job then has a front of the second one's manner, and `mayExtend` refuses the offer.

**Fix.** An offer says how many of those blocks are unread, and each power of two is a manner of its own. The reads took 6 s.

**Cost.** A job can gain 15 more fronts, where it could gain three, if its workers differ that much.

**Test.** `TestOneJobsOffersToOvertakeColdFrontsAreBounded` and `e2e/bugs/crowd/threaded-cold-fronts-hold-their-pins-reads.sh`.
