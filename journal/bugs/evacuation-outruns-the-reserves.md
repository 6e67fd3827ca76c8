# An evacuated snapshot is released before a reserve has its tree

What remained of [the reserves](pin-ends-with-both-catalogs-and-no-place-for-a-copy.md), **found by** their author. Script: `e2e/bugs/pins/evacuation-outruns-the-reserves.sh`.

A btrfs source can't write the copy of its catalog. It releases an evacuated pin's snapshot, and `source.dir` and the catalog node are lost just then. The pin gave `ESTALE`, against PIN1.

**Cause.** The failure of the copy both asks for reserves and lets the hold go (`keptForBackupLocked`, in `source/backup.go`), so the hold goes before they have begun.

**Fix.** Each call tells the source whether a store keeps the trees or could be appointed, and which trees it has (`keptLocked`, in `meta/replica/appoint.go`). While the copy fails, the source applies its rule for the copy to that list.
A store counts until it has been silent or failing for 10 s, or has spent 5 minutes and 10 µs an entry on one transfer. With none, the hold goes, since the source might fill.

**Rejected.** Ending the move later. The leader can't know then whether the source's next write of the copy will fail.

**Cost.** While there is no copy, the first evacuation frees its space only after one transfer of the tree within the site.

**Tests.** `node.TestAnEvacuatedSnapshotStaysUntilAReserveHasItsTree` and `replica.TestReleasesWaitOnlyForAReserveThatIsAtWork`.
