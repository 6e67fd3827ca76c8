# Memory passes for a lost disk

**Found by** the tester of the stores. After a disk was replaced, `warm` fetched nothing, and files that a job had read were cold after a restart.

**Cause.** The hot cache still answered for that disk's blocks.

**Fix.** It is emptied whenever a disk is closed or opened, or an index is made again.

**Tests.** `TestMemoryDoesNotPassForALostDisk`, and the script.

**Cost.** The cache fills again from the other disks.
