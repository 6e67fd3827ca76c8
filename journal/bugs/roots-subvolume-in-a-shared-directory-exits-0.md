# Root's subvolume in a shared directory exits with 0

Found in a reading of the fixes. It came with the fix of [users-subvolume-kills-others-jobs](users-subvolume-kills-others-jobs.md). A snapshot doesn't say who made a nested subvolume, so one in a directory that others may write passed for a user's. The call got `EIO` and `run` printed a line, but the job could exit with 0.

**Fix.** For each snapshot, the btrfs driver reads the owner of each nested subvolume by its id, and the gap gets that as the xattr `farsnap.owner`. A gap that root or the job's user owns fails the job wherever it lies.

We had thought that the owners would need a record for each hold, so that a scan after the loss of both catalogs gives the same digest. It needn't, and never did: such a scan gives new stubs, and pins follow it.
A pin outlived that loss in a trial whose subvolume had been deleted meanwhile.

**Tests.** The script, `TestANestedSubvolumesOwnerIsFoundWhereverItHasMoved` and `TestANestedSubvolumesGapHasItsLastKnownOwner`.

**Left.** A gap has no owner in [an earlier release's snapshots](upgraded-pin-passes-over-roots-subvolume.md), or if [its subvolume was deleted first](deleted-subvolume-of-roots-exits-0.md).
