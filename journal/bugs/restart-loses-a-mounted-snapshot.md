# A restart loses sight of a mounted snapshot

**Found by** a tester of the drivers. Script: `e2e/bugs/drivers/restart-loses-a-mounted-snapshot.sh`.

A child file system inside a pinned block snapshot was unmounted, and the source restarted. The job's cold reads then waited, though the snapshot was whole and in its place.
`status` said that its mount point was renamed or had another snapshot. A `chmod` of one file in a held snapshot did the same to the others.
Both came with the fix of [mounts-rotate-while-the-source-is-down](mounts-rotate-while-the-source-is-down.md).

**The promise.** A pinned snapshot stays readable, and a mount point in it shows as an empty directory ([drivers](../../docs/drivers.md#directory)).

**Cause**, by reading. After a start, `findRemounted` in `internal/source/driver/directory/remount.go` takes a local mount only if `checkRecorded` finds every entry as the manifest has it.
That includes a directory on which something else was mounted.

**Fix.** The search passes over a directory that was a mount point, and over the names that a new mount hides. The ctimes of the directories around them show that nothing else differs.
A hold also saves which mount it was last seen in. If no mount agrees with the manifest, that one is still the snapshot, and only its changed files fail.
Trusting whatever is at the hold's path would give `EIO` for a whole snapshot, after a start in the middle of a rotation.

**Tests.** `directory.TestASnapshotIsKnownWhateverIsMountedInIt`, `TestARestartCostsAnEditedMountOnlyThatFile`.

**Cost.** A snapshot that was edited looks like a later one once it is mounted again, so its readers wait, and `status` says so. Before Linux 6.8, which made mounts' ids unique, a start of the source does that too.
