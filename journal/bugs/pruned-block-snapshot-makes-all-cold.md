# A pruned block snapshot makes every file cold

**Found by** the tester of the source's fixes. Script: `e2e/bugs/source/pruned-block-snapshot-makes-all-cold.sh`.

If the last adopted ext4 or XFS block snapshot, other than LVM's, is pruned or unmounted before the next is adopted, every hydrated file is cold again. ca881442 lacks this bug.

**Promise.** If the last adopted snapshot is pruned, the files that the next has unchanged do not cross again (`CHANGELOG.md`).

**Cause.** `compare` in `internal/source/driver/directory/changes.go` no longer trusts their times, and has no checksums to compare once the older is out of sight.

**Fix.** Such snapshots get checksums, as images do. That also halves the reading. A hold of an earlier release is still known by its digest without them, but its files go cold once if it is pruned before the next adoption.

**Test.** `TestABlockSnapshotsFilesAreKnownAfterItHasGone`.
