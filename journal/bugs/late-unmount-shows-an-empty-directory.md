# A late unmount shows an empty directory

**Found by** the tester of suspected bugs. Script: `e2e/bugs/source/late-unmount-shows-an-empty-directory.sh`.

A nested disk was away just as the site's snapshot was adopted. Jobs saw its directory as empty.

**Cause.** The mounts at the adoption stood for those at the snapshot.

**Fix.** The source looks at the table of mounts ten times a second (`publish/mounts.go`). With any driver that follows, an unchanged gap stays one if its mount may have been there when the site took the snapshot.
If the mount went between the same two looks, an empty directory stays a gap, and anything else shows.

**What failed.** The first fix kept each gap for one more snapshot. `mount-in-a-followed-tree-shows-as-empty.sh` showed needless errors in one that was taken after the unmount.

**Tests.** `TestAMountThatIsAwayAtAnAdoptionIsStillAGap` and `TestTheSourceKnowsWhenAGapsMountWent`.
