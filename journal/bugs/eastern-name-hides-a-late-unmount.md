# An eastern name hides a late unmount

**Found by** the tester of the source's fixes. Script: `e2e/bugs/source/eastern-name-hides-a-late-unmount.sh`.

If snapshots are named in a local time east of the source's, a nested mount that goes between a snapshot and its adoption shows as an empty directory.

**Promise.** A nested mount gives `EIO` (`docs/drivers.md`).

**Cause.** `missedGaps` in `internal/source/publish/mounts.go` takes `Made` for the instant of the snapshot, though a name without a zone, or a publication, can be later.

**Fix.** Where only a name or a seal dates a snapshot, a gap ends once the tree has a write from after its mount went.

**Test.** `TestAPublicationDoesNotSayWhenASnapshotWasTaken`.
