# A restart ends a running release's mark

Found by the tester of the source's machines. The taker was killed and started while its `release` was stalled behind `ssh`. After a rotation that hit a pinned copy. The site pruned it, and the job got `EIO`.

**Promise.** A pin keeps its hold, and after a handover the old taker releases nothing, whether it is up, paused or dead.

**Cause.** `Vacate` ends the marks of a dead process at once, and the name is held again only once, before the release has ended. [One taker](../one-taker.md) names the gap; the manual does not.

**Test.** `e2e/bugs/machines/restart-ends-a-running-releases-mark.sh`.

Open.
