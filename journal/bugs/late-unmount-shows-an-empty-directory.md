# A late unmount shows an empty directory

**Found by** the tester of suspected bugs. Script: `e2e/bugs/source/late-unmount-shows-an-empty-directory.sh`.

A nested disk was away just as the site's snapshot was adopted. Jobs saw its directory as empty.

**Cause.** The mounts at the adoption stood for those at the snapshot.

**Fix.** With any driver that follows, an unchanged gap stays one until its mount has been missed at an earlier adoption too.
A mount that is away at two adoptions running, or that none has seen, is still missed. Keeping the gap until its directory changes would let any user's passing FUSE mount give errors for ever.

**Test.** `TestAMountThatIsAwayAtAnAdoptionIsStillAGap`.

**Cost.** After an unmount for good, the directory gives errors for one more snapshot, unless it is changed.
