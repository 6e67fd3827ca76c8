# A hung disk under `catalog_copy` stops new snapshots, and `status` says that all is well

**Found by** a tester of the drivers, who froze the file system of `catalog_copy`, as a filer that is down would. The snapshots' disk and `source.dir` were sound.
New jobs kept the old tree, and `status` showed "all is well", no lag, and "folding". d25255d keeps no copy.

**Promise.** TREE14.

**Cause.** `round` in `internal/source/snapshot.go:114` calls `backUpRound` before the snapshot can be offered. An error there is noted and passed over, but a call that hangs has no limit and no problem in `status`.

**Test.** `e2e/bugs/drivers/hung-catalog-copy-stops-snapshots.sh`.

Open.
