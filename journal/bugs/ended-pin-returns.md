# An ended pin returns with a restore

Found by a tester of restores. A pin that had ended since the backup was live again, on a snapshot that the source had released, so `pin NAME` went backwards and
files gave `EIO`. A store's copy could only add pins. The newest copy now drops those that it has seen end. The scheme is in
[head-without-witnesses.md](../head-without-witnesses.md). The test is `control.TestWhatWasConfirmedOutlivesTheCatalogNodesDisks`.

Script: `e2e/bugs/recovery/ended-pin-returns.sh`.
