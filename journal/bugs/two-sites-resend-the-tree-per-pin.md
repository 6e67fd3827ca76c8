# A recovery from two destinations sends the whole tree once for each pin

Found by a tester of the core. Script: `e2e/bugs/sites/two-sites-resend-the-tree-per-pin.sh`.

`source.dir` is lost while jobs at two destinations pin ten alternate snapshots. The tree of 2.8 MB crossed backwards ten times, 28 MB. With all ten pins at
one destination it crossed once. At 800 million files each copy is tens of gigabytes, and by the code snapshots and cold reads wait for them.

**The promise.** B6, B14 and SRC2: the tree is copied back, and after that only differences cross.

**The cause.** `internal/source/recover.go:130` takes a whole tree whenever no one lender has both the snapshot and the one before it.

**The fix.** A lender sends the difference from the newest snapshot that both have, and the catalog puts back whatever else it has had since. So the whole tree
crosses once for each destination at most. Test: `TestAPullSinceAnOlderSnapshotUndoesWhatCameBetween`.
