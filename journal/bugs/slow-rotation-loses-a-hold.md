# A slow rotation loses a hold

**Found by** a tester of the core. Script: `e2e/bugs/drivers/slow-rotation-loses-a-hold.sh`.

A site unmounted a pinned block snapshot, mounted the next at its place, and six seconds later mounted the pinned one under the next name. Its job then got `EIO` for a changed file.

**The promise.** An unmounted snapshot stays held, and a hold follows its snapshot when names rotate ([drivers](../../docs/drivers.md#directory)).

**Cause**, by reading. In those seconds `findRemounted` in `internal/source/driver/directory/remount.go` finds no mount that has the snapshot, and sets `Replaced`. Nothing clears that.

**Fix.** An unmounted snapshot is in doubt, also when its mount point has another or was renamed. It is gone only once the mount point is removed. A time limit was rejected, since a rotation that fails may be finished hours later.
The driver notes the mounts that it has ruled out, so the doubt costs no more walks and stops no snapshots. The newcomer gets its own hold command.

**Tests.** `directory.TestAHoldOutlastsASlowRotation`, `TestASnapshotAtAnUnmountedOnesPlaceGetsItsOwnCommands`. `TestAReusedMountPointIsAnotherSnapshot` asked for a loss in the very state that a slow rotation
passes through. It now asks for doubt there, and for the loss once the mount point is removed.

**Cost.** If the site destroys a pinned block snapshot and uses its mount point again, readers of changed files wait until `farsnap holds break`, as they did if it was left bare. `status` says so.
