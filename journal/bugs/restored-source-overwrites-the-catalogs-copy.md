# A restored source saves its old catalog over the newer copy

**Found by** a tester of the core, in a random run of restores and wipes with evacuated pins. `source.dir` and the catalog nodes were restored from backups that were made while some pin was evacuated.
Three later pins, which were evacuated too, ended, and their views got `ESTALE`. If no pin is evacuated at the time of the backups, they read.

**Promise.** A live pin stays readable (PIN1). failures.md says that evacuated pins come back from the copy of the catalog.

**Cause.** The old ledger lists the earlier evacuation, and the old catalog lacks the copy's newest snapshot, so `backupDueLocked` in `internal/source/backup.go` is true as the source starts.
`backupLoop` then saves the old catalog over the copy, while the snapshot loop is still in `awaitPlace`. `restoreBackup` finds nothing newer, and the later pins' trees exist nowhere.
d25255d keeps no copy, and loses such pins in any restore of both.

**Fix.** A copy that is ahead of the catalog isn't replaced until `restoreBackup` has weighed it.

**Test.** `e2e/bugs/pins/restored-source-overwrites-the-catalogs-copy.sh`.
