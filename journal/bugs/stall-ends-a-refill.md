# A stall ends a refill

**Found by** the tester of the stores. Files that were hydrated while a store's disks stalled never got second copies.

**Cause.** With no disk fit for writes the store said that it was full, which ends a pass.

**Fix.** It gives the disks' error. A disk that takes writes again also has the others offer again, since its neighbours may have been full. See [unseen disks](../unseen-disks.md).

**Tests.** `TestStalledDisksAreNotFull`, and the script.

**Cost.** None.
