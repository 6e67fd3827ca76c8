# An evacuated snapshot is released before a reserve has its tree

What remained of [the reserves](pin-ends-with-both-catalogs-and-no-place-for-a-copy.md), **found by** their author. Script: `e2e/bugs/pins/evacuation-outruns-the-reserves.sh`.

A btrfs source can't write the copy of its catalog. It releases an evacuated pin's snapshot, and `source.dir` and the catalog node are lost just then. The pin gave `ESTALE`, against PIN1.

**Cause.** The failure of the copy both asks for reserves and lets the hold go (`keptForBackupLocked`, in `source/backup.go`), so the hold goes before they have begun.

Open.
