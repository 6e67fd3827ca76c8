# A `directory` source with no place for a copy, restored while the stores are wiped

*Replaced by [second-place](../second-place.md).*

What remains of [restore-passes-a-late-pin-of-plain-copies](restore-passes-a-late-pin-of-plain-copies.md), **found by** its fixer. Script: `e2e/bugs/recovery/restore-is-missed-without-a-place-for-a-copy.sh`.

The source can't write beside its snapshots, and `catalog_copy` isn't set. `source.dir` and the catalog node are restored, the only store is wiped, and the worker of a newer pin is paused.
A new job got snapshot 2, after 3 had been shown. The pin ends too, against PIN1.

**The order is fixed.** Only the paused worker has the later numbers, but the ledger's inode and time of birth show that it came from a backup. Such a source now assumes that it had given one number for each `interval` since,
and 1,000 more (`guessGiven`, in `source/restored.go`). That is in the ledger until every destination has vouched for itself, or a copy of the catalog gives the true number. A site whose stores can't vouch waits for
a snapshot above it, and releases nothing for a pin lifetime. An upgrade or a reboot is no such sign, which is where [an earlier attempt](restore-passes-a-pin-that-is-heard-late.md) failed.
So [images of all disks](disk-images-hide-a-restore.md) still hide it. The test is `e2e/bugs/pins/restore-without-a-copy-shows-an-older-snapshot.sh`.

**Cost.** Numbers may skip after `source.dir` is restored or copied. If the stores can't vouch and there is no newer match, new jobs wait for the site's next snapshot.

**The pin can't be saved.** Its tree was in three places: the source's catalog, the catalog nodes and [the reserves](pin-ends-with-both-catalogs-and-no-place-for-a-copy.md). All three have lost it, and a worker has only the
pages that it has read. Its inode numbers depend on each snapshot since the backup, which the site may have pruned. A walk would give other numbers, under which a running view would read other files.
The same goes for a site whose stores are all catalog nodes, if it loses them all.

Open.
