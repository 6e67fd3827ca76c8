# A second rotation hides a late release

Found by the tester of the source's machines. A paused taker's `release` hit a pinned copy, and the site rotated again before that taker resumed. The copy stayed unheld. The site pruned it, and the job got `EIO`.

**Promise.** A pin keeps its hold, and after a handover the old taker releases nothing, whether it is up, paused or dead.

**Cause.** `HoldAgain` holds the snapshot that has the name when the mark ends, and not each that has had it since the mark was made.

**Test.** `e2e/bugs/machines/second-rotation-hides-a-late-release.sh`.

Open.
