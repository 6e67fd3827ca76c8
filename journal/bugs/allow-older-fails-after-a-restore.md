# `--allow-older` did nothing after the data's disk was restored

**Found by** a tester of the drivers, with random snapshots, deletions and restores. On btrfs with `follow`, the disk was put back from an image while a job pinned the image's newest snapshot.
`snapshot --allow-older --wait` succeeded and published nothing, so new jobs kept the lost tree, whose cold files gave `EIO`. `status` didn't say that the site's snapshot is older. d25255d has no such flag.

**Promise.** TREE13, and retention.md's "Never going back".

**Cause.** `internal/source/driver/btrfs/follow.go:30` answers "nothing new" if the latest hold is of the site's newest snapshot, though the published one was a later hold that the image lacks.
`internal/source/snapshot.go:216` then passes over that hold, since the catalog knows it.

**Test.** `e2e/bugs/drivers/allow-older-fails-after-a-restore.sh`.

**Fix.** The driver checks the age first, so `status` says that the snapshot is older. When going back, it clones the snapshot again unless it knows that one to be the last published. The `zfs` driver had the same mistake, and holds it again.
`btrfs.TestGoingBackToTheLatestHoldOfARestoredDisk` and `zfs.TestAnImageOfThePoolIsPublishedOnlyOnPurpose` show it.
