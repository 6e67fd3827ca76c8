# A node that had been paused blamed its disk

Found by a run with a paused leader.

For a second after a pause of 12 s, a catalog node said that its disk hung.

**The cause.** The time since the disk last worked includes any pause of the process.

**The fix.** A hang must show in two looks in a row.

**The test.** `TestAPauseOfTheProcessIsNoHungDisk`.

**The cost.** None.
