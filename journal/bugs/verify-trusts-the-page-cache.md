# Verify checks cached pages and not the disk

Found by the tester of the operator's tools.

`verify` calls a catalog and a store `sound` though both are damaged on the disk, as long as Linux has those files in memory, as after an earlier `verify`. `e2e/bugs/operator/verify-trusts-the-page-cache.sh` shows it.

**Promise.** `verify` finds what a bad disk has left, and calls nothing unchecked `sound` (`docs/monitoring.md`).

**Cause.** `Disk.Check` in `internal/store/disk` and `CheckTables` in `internal/catalog/tables.go` read through the page cache, and neither drops the pages first.

Open.
