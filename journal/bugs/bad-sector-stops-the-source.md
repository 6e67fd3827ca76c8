# A bad sector under the source's catalog is never taken for damage

Found by a tester of the core. Script: `e2e/bugs/source/bad-sector-stops-the-source.sh`.

One sector of a table in `source.dir` gives `EIO`, as a worn disk does, and as btrfs and ZFS do for any damage. No snapshot is made again, and about a quarter
of 5,000 sound files gave `EIO` to a job. With the same bytes zeroed and no error from the disk, the source copied its catalog back in seconds.

**The promise.** SRC2 (a damaged `source.dir` is rebuilt by itself), READ2, CAT18.

**The cause.** `internal/catalog/catalog.go:217` counts only a failed checksum or a missing file as damage, so `Damage` stays nil.
`internal/source/resolve.go:94` passes the catalog's error on as the file's. A fix might count a read error that repeats as damage, and have reads wait
meanwhile.

**The fix.** `internal/base/pebbledb` sees each read of a table. After an I/O error it reads that place again each second, and ten failures are damage. So is an opening that fails for as long. A first version missed
the folds, which read tables round Pebble. Pebble's loader of statistics also retried a failed read without a pause, and is now paced.

Tests: `pebbledb.TestOnlyAReadErrorThatLastsIsDamage`, `TestAnUnreadableManifestIsDamage`, `catalog.TestABadSectorThatAFoldMeetsIsDamage`. Cost: a disk that fails reads for over 10 s has its catalog fetched again.
