# A kept seal hides a new snapshot

**Found by** the tester of the source's fixes. Script: `e2e/bugs/source/kept-seal-hides-a-new-snapshot.sh`.

A new block snapshot is refused as older if an earlier one had its mount point's name and the same files below the top, though another came between. `publish` says that it has not changed. ca881442 lacks this bug.

**Promise.** A name that is used again is a new snapshot, and the last one published is the newest (`docs/drivers.md`).

**Cause.** `sealsIn` in `internal/source/driver/directory/publish.go` now keeps the seals of mounts, and `isUnchanged` ignores the top's own ctime, which no rename changes in a mount.

**Fix.** A mount's seal has its top's ctime too.

**Test.** `TestAMountWhoseTopHasChangedIsPublishedAnew`.
