# An upgrade loses sight of an edited mount

**Found by** a tester of the drivers. Script: `e2e/bugs/drivers/upgrade-loses-an-edited-mount.sh`.

It is what remains of [restart-loses-a-mounted-snapshot](restart-loses-a-mounted-snapshot.md).

Under d25255d, one file of a pinned block snapshot got a `chmod`, and its other files stayed readable. After the upgrade their cold reads waited, though the snapshot was in the same mount.
`status` said that its mount point was renamed or had another snapshot.

**The promise.** A pinned snapshot stays readable ([promises](../../docs/internals/promises.md)).

**Cause**, by reading. `findRemounted` in `internal/source/driver/directory/remount.go` takes an edited mount only if the hold's `last_mount` names it, and d25255d saved none.

**What failed.** For a hold without `last_mount`, the first search took whatever mount was at its path. The script then held.
But a site that was upgraded in the middle of a rotation had the next snapshot there. Its job got `EIO`, also once its own was mounted again, where it now waits and then reads.
An edited snapshot and a later one differ from the manifest in the same way, and d25255d recorded nothing else.

**Open.** Left to try: serve the unchanged files from a mount that differs, while the hold stays in doubt for the others.
