# A restore opened a closed folder

Found by a tester of the operator's tools. Script: `e2e/bugs/pins/restore-opens-a-closed-folder.sh`.

A directory above the tree was closed, and [an old pin refused a user](old-pin-keeps-a-closed-folder-open.md). After a restore of the catalog node with the link down, that user got new views again.

**The cause.** The stores' copies lacked the head's guards, so the backup's counted until the head's tree had crossed again.

**The fix.** Every copy's header has them, with the number of their head. A restored state takes the later ones, and keeps them while it catches up. Making joins wait instead would have stopped running jobs' steps, which go on today.

**The test.** `TestTheHeadsWaysOutliveARestore`.

**The cost.** One more field in protocol 3.

**Left.** The guards follow their head to the stores by a moment, so a restore from just then misses them.
