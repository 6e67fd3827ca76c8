# A late disk skips the recheck

**Found by** the tester of the operator's tools. The recheck ended while a disk was unmounted, and its wrong block stayed.

**Cause.** A walk of the disks in use passed for the whole store. So did blocks that couldn't be read or replaced.

**Fix.** A pass that lacks a disk stays due, and so do such blocks. See [unseen disks](../unseen-disks.md).

**Tests.** `TestARecheckWaitsForALateDisk`, and the script.

**Cost.** A failed disk keeps its store `rechecking` until it is replaced or taken out of `dirs`, as `status` says.
