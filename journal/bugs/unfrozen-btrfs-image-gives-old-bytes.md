# An unfrozen btrfs image gives old bytes

**Found by** the tester of the source's fixes. Script: `e2e/bugs/source/unfrozen-btrfs-image-gives-old-bytes.sh`.

In a block snapshot of btrfs that was taken without a freeze, a direct write to a `nodatacow` file is missed, and jobs read its old bytes.

**Promise.** A read returns the bytes that the file held in that snapshot.

**Cause.** `hasAllTimes` in `internal/source/driver/directory/kind.go` doubts only ext4, XFS and F2FS, and trusts a whole btrfs that is mounted read-only.

**Fix.** A btrfs match gets checksums too, unless it is in a read-only subvolume or on LVM's snapshot.

**Test.** `TestABlockSnapshotOfBtrfsGetsChecksums`.
