# After a reboot, a hung disk under `catalog_copy` stops new snapshots

**Found by** a tester of the operator's tools, as a lead, in what [an earlier fix](hung-catalog-copy-stops-snapshots.md) left. Script: `e2e/bugs/drivers/hung-catalog-copy-stops-a-rebooted-source.sh`.

**Promise.** TREE14.

**Cause.** On a new mount, `source.dir` may be an old image. So each round began by reading the copy (`restoreBackup`, in `source/backup.go`), with no limit.

**Fix.** After 20 s the round goes on without it, if every destination is in step and sure of its pins (`canSkipHungBackup`). A source whose catalog is empty, or whose site was restored, needs the copy and still waits.

**Cost.** If both sites were restored, the stores were wiped and that disk hangs too, nothing showed the restore. That took [a fix of its own](hung-catalog-copy-hides-a-restore.md).

**Test.** `TestAHungCopyOfTheCatalogStopsNoSnapshotAfterAReboot`.
