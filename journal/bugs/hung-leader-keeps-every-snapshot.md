# A leader's hung disk makes the source keep every snapshot

**Found by** a tester and a fixer, in the first fix of [replaced-node-with-a-store-releases-live-holds](replaced-node-with-a-store-releases-live-holds.md). No release had it. Script: `e2e/bugs/pins/hung-leader-keeps-every-snapshot.sh`.

The leader's disk hangs for a minute. From then on the source releases nothing, and `status` says that two sets of catalog nodes speak for the site.

**Cause.** That leader doesn't learn that it was deposed, and goes on calling beside the next. The source took two terms that each returned three times for two copies of the site.
The count said nothing either, since each caller ends the other's long poll.

**Fix.** Each call names its epoch, which a deposed leader shares with the next, while a copy that starts from disks gets its own. Only two epochs that call side by side for 14 s are two copies.

**Tried first.** The 14 s alone. The script failed.

**Tests.** `TestSilenceEndsNoContestOfTwoWholeSites` and `TestElectionsInARowSplitNoSite`.

**Cost.** A field in each call. The time while the disk hangs took [another fix](nothing-is-released-while-a-leader-hangs.md).
