# A dead taker's release is never mended

Found by the tester of the source's machines. The taker died while its `release` was stalled behind `ssh`. After a handover and a rotation that hit a pinned copy, which stayed unheld. The site pruned it, and the job got `EIO`.

**Promise.** A pin keeps its hold, and after a handover the old taker releases nothing, whether it is up, paused or dead.

**Cause.** `MendLateReleases` skips a mark until its machine ends it. A machine that is dead or paused never does.

**Test.** `e2e/bugs/machines/dead-takers-release-is-never-mended.sh`.

Open.
