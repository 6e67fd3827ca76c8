# A full disk made the source panic

Found by a tester of the source's answers. The manifests' Pebble had its log on, and Pebble panics when it can't rotate that.

The three databases had three sets of options. `internal/base/pebbledb` now opens them all: no log, a pause between failed flushes, a `Save` that returns when the disk is full, and one class for damage. The store's index
gains the catalog's check of the sequence number (K18). After a failed write of Pebble's manifest, the files are left as a crash would leave them. The index and the manifests are then opened again in the process. The catalog's daemon still exits,
because opening it again can show a snapshot whose commit failed.

Tests: `pebbledb.TestAFullDiskStallsWritesUntilThereIsRoom`, `TestAFailedWriteOfTheManifestCostsNothingThatWasFlushed`, `directory.TestAFullDiskStopsOnlyAdoptions`.
`catalog.TestAFullDiskIsTriedAgainCalmly` now expects an error from a reclaim, which used to wait in silence.

On the way, `catalog.TestPowerLossAtEveryStep` hung in 3 of about 11 runs. Pebble's `MemFS.Link` takes a read lock twice, and deadlocks with `CrashClone`. The test now keeps the two apart.

Script: `e2e/bugs/source-answers/full-source-dir-panics.sh`.
