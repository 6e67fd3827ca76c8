# After the data's disk is restored, new snapshots are refused as older

Found by a tester of the fixes to the source and the catalog nodes. Script: `e2e/bugs/sites/restored-disk-refuses-new-snapshots.sh`.

On btrfs with `follow`, the disk is put back from an image. Each snapshot that the site takes afterwards is refused as older, until the count of transactions
has passed the old one. The advice to take a newer one doesn't help. At d25255d replication went on by itself.

**The promise.** BTRFS5, SRC6, CAT18. `docs/failures.md` says that a rollback needs no operator.

**The cause.** `Age.Before` (`internal/source/driver/age.go:31`) goes by the transaction alone when the file system's UUID is the same, and `published.json`
outlives the image.

Open.
