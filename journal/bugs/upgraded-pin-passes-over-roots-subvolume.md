# A pin from before the upgrade passed over root's subvolume

**Found by** reading [an earlier fix](roots-subvolume-in-a-shared-directory-exits-0.md). A job skipped root's subvolume in a shared directory, and exited with 0. Under ca881442 it had failed.

**Cause.** That release's snapshots name no owners, so their gaps looked like those of deleted subvolumes, which go by their directory.

**Fix.** The source writes `none` where it has looked and found no owner. An error at a subvolume's gap that has neither fails the job.

**Tests.** The script, `TestAMountsGapGoesByItsMountPointAndASubvolumesByItsDirectory` and `TestANestedSubvolumesGapHasItsLastKnownOwner`.

**Cost.** On a snapshot from before the upgrade, [a user's subvolume fails other users' jobs](users-subvolume-kills-others-jobs.md) that meet it, as it did in ca881442.
