# A stalled label is kept twice

**Found by** the tester of the core. Script: `e2e/bugs/stores/stalled-label-is-kept-twice.sh`. One of a store's disks stalled during an evacuation. Its blocks then took their share twice, until the daily scrub.

**Cause.** Another disk stood in, and the stalled label landed too. Such twins were sought only after a disk had been out of use.

**Fix.** They are also sought when a disk takes writes again.

**Test.** `TestALabelThatLandsAfterItsStallIsNotKeptTwice`.

**Cost.** One pass over the store's labels after each stall.
