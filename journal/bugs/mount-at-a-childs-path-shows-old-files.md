# A mount in the place of an unmounted ZFS child is overlooked

Found by the tester of the core. Script: `e2e/bugs/zfs/mount-at-a-childs-path-shows-old-files.sh`.

A child's files are moved to another file system, which is mounted at its path, and the child is left unmounted. Jobs read the old child's files, with no error, and `status` has no problem.

**Promise.** A nested mount gives `EIO`, and `status` names it (`docs/drivers.md`).

**Cause.** `placeAll` in `internal/source/driver/zfs/layout.go` places an unmounted child though something else is mounted at its path. `findForeignBelow` in `gaps.go` then skips every mount at a placed path.

**Fix.** Such a child counts as covered, so that mount is a gap like any other.

**Test.** `TestAMountIsForeignWhateverIsUnderIt`.
