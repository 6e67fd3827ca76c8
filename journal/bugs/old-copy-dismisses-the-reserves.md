# An old copy of the catalog dismisses the reserves

**Found by** a tester of the reserves. Script: `e2e/bugs/pins/old-copy-dismisses-the-reserves.sh`.

A btrfs source writes the copy of its catalog, and later can't, as when its file system fills. Two stores then keep the trees.
After a loss of `source.dir`, the source says that its old copy suffices for as long as it recovers. So the stores delete the trees just when the catalog nodes have the only others.
If those are lost before the recovery ends, an evacuated pin gives `ESTALE`. It showed in two runs of two. With no old copy, the pin reads.

**Promise.** A live pin outlasts the loss of all catalog nodes (PIN1).

**Cause.** The source took any copy for enough unless that run had failed to save one, and a source that is recovering doesn't try.

**Fix.** A copy suffices only once every destination has listed its pins, no recovery or rescue is due, and it has the trees of all evacuations (`catalogCopiedLocked` in `internal/source/backup.go`).

**Since then** [the reserves have gone](../no-reserves.md). An evacuated pin's hold now waits for the copy in their place, so the script fills the copy's disk, and the pin must still read.

**Test.** The script, and `TestABackupSufficesOnlyIfItIsKnownToServeEveryPin`.
