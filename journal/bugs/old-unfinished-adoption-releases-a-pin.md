# An old unfinished adoption released a pin's snapshot

**Found by** reading, and shown by the fixer of the source. Script: `e2e/bugs/source/old-unfinished-adoption-releases-a-pin.sh`.

`source.dir` was restored from a backup made during an adoption, and a job had since pinned that snapshot. The source ran `release` on it before the destination had called, so the site could prune it.
It took a restore of the second place too, or (`RENAME=1`) a rename of the snapshot.

**Cause.** An unfinished record counted as left by a crash, and was released at the next snapshot. It also replaced the finished record in the second place, which alone follows a rename.

**Fix.** If `source.dir` may be a copy, such a record is released only once every destination has listed its pins. If the second place has it finished, that record counts.

**Test.** `TestAnOldStatesUnfinishedAdoptionEndsNoHold`, and the script.

**Cost.** A reboot looks like a restore. If it interrupts an adoption, that hold stays until the destinations have called.
