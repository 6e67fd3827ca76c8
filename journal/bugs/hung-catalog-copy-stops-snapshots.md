# A hung disk under `catalog_copy` stops new snapshots, and `status` says that all is well

**Found by** a tester of the drivers, who froze the file system of `catalog_copy`, as a filer that is down would. The snapshots' disk and `source.dir` were sound.
New jobs kept the old tree, and `status` showed "all is well", no lag, and "folding". d25255d keeps no copy.

**Promise.** TREE14.

**Cause.** `round` in `internal/source/snapshot.go` waited for `backUpRound` before the snapshot could be offered. An error there was noted and passed over, but a call that hung had no limit and no problem in `status`.

**Fix.** A round waits 20 seconds for the copy. That then goes on alone, later rounds go without it, and `status` names it.

**Test.** `TestAHungCopyOfTheCatalogStopsOnlyItself`, and `e2e/bugs/drivers/hung-catalog-copy-stops-snapshots.sh`.

**Cost.** Pins that are made meanwhile are newer than the copy. A source that may need the copy, since its own directory is lost or restored, still waits for that disk, and `status` says so.
