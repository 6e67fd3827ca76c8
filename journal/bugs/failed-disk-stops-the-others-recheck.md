# A failed disk stops the others' recheck

**Found by** the tester of the stores' fixes. With one dead disk, jobs read a wrong block of a sound one until it was replaced.

**Cause.** The [fix for a late disk](late-disk-skips-the-recheck.md) had the whole pass wait.

**Fix.** The pass goes through the other disks once, and stays due until something changes.

**Tests.** `TestARecheckWaitsForALateDisk`, and the script.

**Cost.** The sound disks are checked again when the other is back.
