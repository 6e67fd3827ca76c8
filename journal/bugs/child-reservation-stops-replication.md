# One child's reservation stopped all snapshots

**Found by** a tester of the ZFS driver. A user wrote 15 MB to a child with `quota=30M` and `refreservation=20M`, and no snapshot of the tree could be taken.

**Cause.** `zfs snapshot` takes all or none, and ZFS had no room for that child's.

**Fix.** The driver makes the request itself, since the answer names each snapshot at fault, and repeats it without them. Such a child is shown as unreadable, and `status` names it. Its tag goes on the top's snapshot.
Keeping its last snapshot was rejected: the tree would be a mix. The cost is that its files are listed, and cross the link, again when it returns.

**Test.** `TestAChildThatZFSWontSnapshotStopsNoOther`, and `e2e/bugs/zfs/child-reservation-stops-replication.sh`.
