# An unfrozen block snapshot gives old bytes

**Found by** the tester of the source. Script: `e2e/bugs/source/unfrozen-block-snapshot-gives-old-bytes.sh`.

An old file was overwritten and synced with `fdatasync` just before a block snapshot. A job on that snapshot read the old bytes.

**Cause.** An equal ctime was trusted, but without a freeze the data may be on disk before the journal has the times.

**Fix.** On ext4, XFS and F2FS each snapshot is read into checksums, which are compared, unless sysfs shows the device to be LVM's own snapshot, for which it freezes. Nothing in a mounted file system shows whether it was frozen.
The LVM test runs on a made-up sysfs. An array's snapshot of a whole thin pool would pass for LVM's.

**Test.** `TestABlockSnapshotMayHaveAWriteWithoutItsTime`.

**Cost.** Each adoption of another block snapshot reads all of it.
