# A covered mount makes plain files unreadable

**Found by** the tester of the source's fixes. Script: `e2e/bugs/zfs/covered-mount-makes-plain-files-unreadable.sh`.

With ZFS and `follow`, a mount that the dataset's own mount covered gave `EIO` in the dataset's directory of that name. This came with the fix of [mount-between-adoptions-shows-an-empty-directory](mount-between-adoptions-shows-an-empty-directory.md).

**Cause.** `MountPoints` went by paths alone.

**Fix.** It counts only the mounts that are in sight on the tree's datasets, as `Gaps` does.

**Test.** `TestACoveredMountIsNoMountPoint`.
