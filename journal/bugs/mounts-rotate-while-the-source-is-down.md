# Mounts rotate while the source is down

**Found by** a tester of the core. Script: `e2e/bugs/drivers/mounts-rotate-while-the-source-is-down.sh`.

A pinned block snapshot moved from `hourly.1` to `hourly.2` while the source was down. After the source's start, the job got `EIO` for a changed file.

**The promise.** A hold follows its snapshot when names rotate, and a block device that is mounted again is walked before it is read ([drivers](../../docs/drivers.md#directory)).

**Cause**, by reading. `sameMount` in `internal/source/driver/directory/remount.go` trusts the first mount that a run sees. Snapshots of one device have one identity, and their tops often have one ctime.
Only `checkNew` corrects that, and only for the match that it considers.

**Fix.** No mount is trusted until this run has walked it. If the manifest is lost too, each mount is tried against the catalog. Saving the mount's id would spare the walk, but before Linux 6.8 ids are used again.
If no mount agrees, and the one at the hold's path is damaged, or is on NFS or FUSE and has changed, it is still taken to be the snapshot, so that only those files fail.

**Tests.** `directory.TestMountsThatRotatedWhileTheSourceWasDownAreFollowed`, `TestARestartCostsAChangedFUSEMountOnlyThatFile`. `TestAnUnmountedSnapshotStaysHeld` now calls `Rehold` after its restart, as the source does.

**Cost.** After each start, cold reads and new snapshots wait for a walk of each held snapshot that is a mount of its own. An image is read in full.
