# A disk that is never idle starves a second copy, and a retirement behind it

**Found by** CI. `store.TestAnHeirThatIsFullAndNeverIdleTakesAHandOver` waited in vain for the store to leave. It did so in a few runs of a hundred, where the others took about 4 s.

**Cause.** Before its hand-over, a retiring store makes an ordinary pass of second copies. If one frame happened to fit on the full heir, it queued as a spare write, which was made only when no bulk waited.
A build that timed each put showed that one waiting for all 45 s. Any repair onto so busy a disk could stall alike.

**Fix.** After eight batches, the first spare write joins the bulk ones (`internal/store/disk/lane.go`).

**Cost.** A saturated disk gives second copies one frame in every eight batches.

**Tests.** `disk.TestASpareWriteIsMadeThoughBulkAlwaysWaits`. The test that found it is unchanged, and passed 288 of 288 runs.
