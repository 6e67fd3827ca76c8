# A slow rotation loses a hold

**Found by** a tester of the core. Script: `e2e/bugs/drivers/slow-rotation-loses-a-hold.sh`.

A site unmounted a pinned block snapshot, mounted the next at its place, and six seconds later mounted the pinned one under the next name. Its job then got `EIO` for a changed file.

**The promise.** An unmounted snapshot stays held, and a hold follows its snapshot when names rotate ([drivers](../docs/drivers.md#directory)).

**Cause**, by reading. In those seconds `findRemounted` in `internal/source/driver/directory/remount.go` finds no mount that has the snapshot, and sets `Replaced`. Nothing clears that.

Open.
