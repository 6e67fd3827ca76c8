# After a move of the subvolume, losing `source.dir` loses the earlier holds

Found by a tester of the operator's tools. Script: `e2e/bugs/operator/lost-state-forgets-moved-holds.sh`.

A btrfs subvolume is renamed, so new holds go to another directory, and a running job reads on from the earlier one. Then `source.dir` is lost. The source gets its
catalog back, and the job gets `EIO` for a file that has changed. Its hold is whole, and is never released. d25255d lost those holds at the move.

**The promise.** PIN1, READ2, SRC3 and HOLD1. `docs/drivers.md` says that the earlier holds stay until they are released, and `docs/deployment.md` that `source.dir` needs no backup.

**The cause.** Only a file in `source.dir` names the earlier directories (`saveDirs`, `internal/source/driver/btrfs/dirs.go:169`). The list of destinations is carried to the
new directory, but that record isn't.

Open.
