# A shell in a released snapshot kept the floor from acting

**Found by** a tester of the ZFS driver. A process sat in `.zfs/snapshot` of a released snapshot, and `free_floor` broke no hold meanwhile.

**Cause.** The driver said that space was being freed for as long as any release was unfinished, and the source waited for that.

**Fix.** After 10 seconds a release that ZFS refuses no longer counts as being freed, and `status` names the snapshot. The other datasets' snapshots of that hold are destroyed without it, and no failed release fails a snapshot.

**Test.** `TestABusySnapshotDelaysOnlyItself`, and `e2e/bugs/zfs/busy-snapshot-stops-floor.sh`.
