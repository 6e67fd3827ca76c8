# The site's own snapshot made a sound ZFS child unreadable

**Found by** a tester of the drivers. The site's tool snapshotted a child in the transaction that farsnap's would have had, and jobs got `EIO` there.

**Cause.** My [fix for a child that ZFS refuses](child-reservation-stops-replication.md) believed the list of errors in the answer. ZFS takes one snapshot of a dataset in a transaction, tries again by itself, and leaves `EAGAIN` in that list even when it succeeds.

**Fix.** The list counts only if the request failed, and `EAGAIN` never does.

**Test.** `TestTheSitesOwnSnapshotsSpoilNoChild`, and `e2e/bugs/zfs/sites-snapshot-spoils-a-child.sh`.
