# After a move of the subvolume, losing `source.dir` loses the earlier holds

Found by a tester of the operator's tools. Script: `e2e/bugs/operator/lost-state-forgets-moved-holds.sh`.

A btrfs subvolume is renamed, so new holds go to another directory, and a running job reads on from the earlier one. Then `source.dir` is lost. The source gets its
catalog back, and the job gets `EIO` for a file that has changed. Its hold is whole, and is never released. d25255d lost those holds at the move.

**The promise.** PIN1, READ2, SRC3 and HOLD1. `docs/drivers.md` says that the earlier holds stay until they are released, and `docs/deployment.md` that `source.dir` needs no backup.

**The cause.** Only a file in `source.dir` named the earlier directories (`saveDirs`, in `internal/source/driver/btrfs/dirs.go`).

**The fix.** Each snapshots directory has a mark with its source's deployment, its subvolume and the path of its state. At each start the driver finds, in the root tree, all directories that have holds, and takes those with its mark (`owner.go`).
A list of the earlier ones in the current directory was rejected, since it fails if the move and the loss come together. A mark that has changed took [a further fix](new-state-path-forgets-moved-holds.md).

**What failed.** The first mark lacked the subvolume. A site that was set up again for another subvolume, with the same CA and `source.dir`, took the earlier set-up's holds for its own, and waited for its destination.
Five scripts in `e2e/bugs/operator` showed that. Test: `btrfs.TestANewSetUpForAnotherSubvolumeLeavesTheEarlierOnesHolds`.

**The test.** `btrfs.TestMovedHoldsOutlastTheLossOfTheState`, which also has other sources' holds to leave alone.

**The cost.** A start reads the root tree's items for every subvolume.
