# The directory driver took an unmounted snapshot for a deleted one

Found by a tester of the source's holds.
A pinned snapshot was unmounted while the next was adopted. The driver ran `release` on it and deleted its manifest, so its job got `EIO` after it came back.

The driver knew a snapshot by its path, its top's inode number and its top's ctime, and took any mismatch for a deletion. That is wrong both ways: an unmount, a rename
or a `touch` looked like a loss, and another snapshot of the same tree under the same name looked like the old one.

A hold now has an identity (inode, birth time, file handle, btrfs UUID), and records the file system and the mounts of each directory on its way. It is here at any path with
that identity, gone only if the same file systems answer and lack it, and otherwise in doubt. Files are opened through the descriptor whose identity was checked. A look that hangs is given up after 10 s.

| Case | Decision |
|---|---|
| A snapshot's own mount point is removed | Gone. Otherwise a deleted LVM snapshot would be waited for without end |
| A btrfs snapshot is renamed | The first version lost it: the rename sets the ctime of even a read-only subvolume, in memory. The UUID alone now decides there |
| A block device's snapshot takes another's mount point | Nothing lasting tells them apart, so [a new mount gets a walk](rotated-mount-loses-its-pin.md) |

Tests: `directory.TestAnUnmountedSnapshotStaysHeld`, `TestAnUnmountedFileSystemIsNoLoss`, `TestCopiesDeletedWithTheirDirectoryAreGone`, `TestHoldsOfFormat2TakeOnAnIdentity`.

Cost: format 3, about seven system calls after each read where there were two, and a walk of the newest mounted snapshot after each restart of the machine.

Script: `e2e/bugs/source-holds/unmounted-snapshot-is-released.sh`.
