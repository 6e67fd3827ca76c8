# A lowered capacity hung cold reads

Found by a tester of the operator's tools. Script: `e2e/bugs/operator/lowered-capacity-hangs-cold-reads.sh`.

With `capacity` under what was kept, every cold read waited, and `status` blamed the file system.

**Cause.** Kept frames can't be evicted, so there was never room.

**Fix.** A store that keeps more than its share says so, and may use a quarter of its capacity above that for cold reads.

**Shown by** `store.TestACapacityUnderWhatIsKeptLeavesRoomForColdReads`.
