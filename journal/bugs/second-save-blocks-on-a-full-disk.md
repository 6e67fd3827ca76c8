# A second `Save` waits for a full disk

Script: `e2e/bugs/catalog/second-save-blocks-on-a-full-disk.sh`.

**The cause.** Each `Save` queued a memory table. Once that queue is full, Pebble's `AsyncFlush` waits in `maybeInduceWriteStall`, and holds the lock that writers and `Close` need.

**The fix.** `Save` begins no flush while flushes fail, or beside another of its own, and waits for its flush from another goroutine. `Catalog.Checkpoint` now uses it in place of `Flush`.
The goroutine alone would have passed the script, but left `Close` waiting for room. The check alone would have missed a disk that hangs.

**The test** is `pebbledb.TestSaveReturnsHoweverOftenTheDiskHasFailedIt`, with both kinds of disk.
