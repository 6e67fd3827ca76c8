# A late disk skips the recheck

**Found by** the tester of the operator's tools. The recheck ended while a disk was unmounted, and its wrong block stayed.

**Cause.** A walk of the disks in use passed for the whole store. So did blocks that couldn't be read or replaced.

**Fix.** The pass waits for every disk, and such blocks are due again. See [unseen disks](../unseen-disks.md).

**Tests.** `TestARecheckWaitsForALateDisk`, and the script.

**Cost.** A failed disk holds up its store's recheck until it is replaced or taken out of `dirs`, as `status` says.
