# An interrupted receive stopped all snapshots

**Found by** a tester of the ZFS driver. A `zfs receive -s` into a new child was interrupted, and every snapshot of the tree failed as busy.

**Cause.** ZFS takes no snapshot of a dataset that is still arriving, and the driver asked for all or none.

**Fix.** The survey sees that the child is `inconsistent`. It has no files at the source yet, so it is left out, with a note.

**Test.** `TestAChildThatZFSWontSnapshotStopsNoOther`, and `e2e/bugs/zfs/child-being-received-stops-replication.sh`.
