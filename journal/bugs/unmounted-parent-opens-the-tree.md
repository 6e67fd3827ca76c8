# An unmounted parent dataset opens the tree to all

**Found by** a tester of the ZFS driver. The tree was a child of a dataset whose top has mode 700, and views refused other users, as the source did.
After `zpool import` and `zfs load-key -a`, which are the manual's steps for a standby, any user read the tree from the next snapshot on. `zfs unmount` of the parent does the same.
Snapshots are closed again once the parent is mounted, but a pin on one from between stays open.

**Promise.** SEC5, and `docs/drivers.md`: a user gets a view only if they could reach the live tree at the source.

**Cause.** `internal/source/driver/zfs/ways.go:30` answers `ErrNoPath` only if the directory above the top is missing. The parent's bare mount point is there, with mode 755, and is taken for the way in.
d25255d looks at no directory above the top, so there the tree is always open.

**Test.** `e2e/bugs/zfs/unmounted-parent-opens-the-tree.sh`.

**Fix.** A bare mount point no longer counts. At first the last snapshot's record stood, which left [a first snapshot open](unmounted-parent-opens-a-first-snapshot.md). Now the driver looks into the unmounted dataset. `zfs.TestUnmountedDatasetsAboveTheTopGuardIt` shows it.
