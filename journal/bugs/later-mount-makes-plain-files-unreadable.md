# A later mount makes plain files unreadable

**Found by** the tester of the source's fixes. Script: `e2e/bugs/source/later-mount-makes-plain-files-unreadable.sh`.

Something was mounted over a directory for a moment, well after the site's snapshot. Its files gave `EIO` in that snapshot. This came with the fix of [mount-between-adoptions-shows-an-empty-directory](mount-between-adoptions-shows-an-empty-directory.md), whose author had accepted it as a cost.

**Cause.** The source noted when a mount went, but not when it came.

**Fix.** It notes both (`publish/points.go`), and passes over a mount that came over 5 s after the time that btrfs or ZFS gives. For other snapshots that time isn't known.

**Test.** `TestAMountThatCameLaterIsNoGap`.
