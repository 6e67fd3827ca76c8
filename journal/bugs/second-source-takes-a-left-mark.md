# A second source takes a mark that the first has left behind

Found by a tester of the drivers. Script: `e2e/bugs/drivers/second-source-takes-a-left-mark.sh`.

Two sources on one btrfs share a CA. The first one's subvolume is renamed, and in time its earlier snapshots directory is empty. A new subvolume gets the old name, and the second source.
That source doesn't start, and says that another is using the first one's present directory, which its config doesn't name. If the first is stopped, the second starts,
locks and marks that directory, and lists the first one's holds as its own. It wasn't seen to release them.

**The promise.** BTRFS2 and HOLD1: a source keeps to its own holds.

**The cause.** A directory keeps its mark when its source lets go of it. `markedDirs` (`internal/source/driver/btrfs/owner.go:50`) takes any mark of its deployment on the current directory for
its own under an earlier `source.dir`, and then claims every directory with that mark. d25255d has no marks.

**The fix.** Such a mark counts only while its directory has holds.

**The test.** `btrfs.TestAMarkThatAnotherSourceLeftClaimsNoHolds`.

**The cost.** If `source.dir` is lost and gets a new path before the first snapshot after a move, the earlier holds are [found only when a destination calls](new-state-path-forgets-moved-holds.md).
