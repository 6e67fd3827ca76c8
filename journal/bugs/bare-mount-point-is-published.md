# A bare mount point is published

**Found by** a tester of the core. Script: `e2e/bugs/drivers/bare-mount-point-is-published.sh`.

A site rotated its mounted snapshots by `umount`, `mv hourly.0 hourly.1` and `mount`. The source looked before the mount, and published a snapshot of one entry. A new job got an empty tree.

**The promise.** Every tree is one of the source's snapshots, and names may rotate ([drivers](../../docs/drivers.md#directory)).

**Cause.** The empty directory is a plain copy whose rename the source has heard, so `renameOf` doesn't ask it for data. It was made after its snapshot's last write, so it counts as newer.
`consider` in `internal/source/driver/directory/adopt.go` knows a bare mount point only at a hold's own path.

**Fix.** After a mounted snapshot, a plain copy must have a file with contents that changed since that one's adoption. So a note that lies under the mount doesn't count.
With no hold to go by, the driver refuses an empty directory that nothing was ever copied into. The rename also ended the hold: see [slow-rotation-loses-a-hold](slow-rotation-loses-a-hold.md).

**Tests.** `directory.TestARenamedMountPointIsNoCopy`, `TestARenamedMountPointIsNoFirstSnapshot`.

**Cost.** A site that goes from mounts to copies under one pattern must begin with a new copy that has data.
