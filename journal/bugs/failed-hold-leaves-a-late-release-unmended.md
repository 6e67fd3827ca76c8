# A failed hold leaves a late release unmended

Found by the tester of the source's machines. A late `release` hit a pinned copy, and `hold` failed for the next 3 s. It was never run again, and `status` had no problem. The site pruned the copy, and the job got `EIO`.

**Promise.** A pin keeps its hold, and after a handover the old taker releases nothing, whether it is up, paused or dead.

**Cause.** `HoldAgain` drops every error of the command, since it may fail on a snapshot that is still held. The mark is then removed.

**Test.** `e2e/bugs/machines/failed-hold-leaves-a-late-release-unmended.sh`.

Open.
