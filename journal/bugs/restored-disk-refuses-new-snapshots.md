# After the data's disk is restored, new snapshots are refused as older

Found by a tester of the fixes to the source and the catalog nodes. Script: `e2e/bugs/sites/restored-disk-refuses-new-snapshots.sh`.

On btrfs with `follow`, the disk is put back from an image. Each snapshot that the site takes afterwards is refused as older, until the count of transactions
has passed the old one. The advice to take a newer one doesn't help. At d25255d replication went on by itself.

**The promise.** BTRFS5, SRC6, CAT18. `docs/failures.md` says that a rollback needs no operator.

**The cause.** `Age.Before` went by the transaction alone when the file system was the same, and `published.json` outlives the image. The `directory` driver on btrfs and the `zfs` driver had the same fault.

**The fix.** Transactions are comparable only along one history. A driver sets `Age.Forked` when the published snapshot may not be in it, and then the time decides.

| Driver | Its evidence |
|---|---|
| btrfs | The published hold is missing. A lower transaction also needs the file system's count to be below the published one, so a clock that stepped back excuses nothing. A higher one needs no more, which keeps a second image from bringing an older snapshot back |
| `directory` on btrfs | The count |
| `zfs` | The pool's history reaches back to the new snapshot, and has no event in the published transaction |

If btrfs's count has caught up before the source looks, one snapshot is refused, and the next has a higher transaction.

**The tests.** `btrfs.TestFollowingGoesOnAfterTheDiskIsRestored`, `directory.TestSnapshotsAreAdoptedAfterTheDiskIsRestored`, `zfs.TestFollowingGoesOnAfterThePoolIsRestored`.
