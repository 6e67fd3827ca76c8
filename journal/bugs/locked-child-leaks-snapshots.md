# A child of a locked dataset gained a snapshot at each interval

**Found by** a tester of the ZFS driver. After 9 snapshots and no pin, a child inside a dataset without its key had 9.

**Cause.** Every dataset was snapshotted, those inside a locked one weren't held, and all snapshots of that name were then taken off the list of leftovers.

**Fix.** Neither a locked dataset nor those in it are snapshotted, and only a hold's own members leave that list.

**Test.** `TestALockedChildLeavesNoSnapshots`, and `e2e/bugs/zfs/locked-child-leaks-snapshots.sh`.
