# A source that loses `source.dir` and its name too misses its earlier holds

Left by [an earlier fix](lost-state-forgets-moved-holds.md). Script: `e2e/bugs/operator/new-state-path-forgets-moved-holds.sh`.

A btrfs subvolume is renamed, and `source.dir` is lost and gets a new path, with no snapshot in between. The source has no snapshot in common with the destination, so replication stops and `takeover` is asked for. The earlier holds are whole, but the source doesn't know them.
Replacing the CA along with the loss, or a rollback that moves the snapshots directory, did the same.

**The promise.** PIN1, READ2, SRC3 and HOLD1.

**The cause.** A snapshots directory's mark is the deployment, the subvolume and the path of `source.dir` (`internal/source/driver/btrfs/owner.go`). With one changed, it looks like another source's.

**The fix.** Before it judges a destination's word, the source asks the driver for each snapshot that the destination needs and it doesn't hold (`missed.go`, `btrfs/find.go`). The driver takes back the directory that has one, and others with the same mark, if:

- No source has it locked, and the `source.dir` in its mark has no record of it. Otherwise it is a second source's, whose destination has called the wrong one.
- It is for the same subvolume, or for one at the same path that descends from the same, as after a rollback. The mark now has that path.

That directory's list of destinations is recorded first, so its holds stay until all of those have called.

**Rejected.** Deciding at the start, by the missing record alone. If two sources for one subvolume lose their disk together, the first to start would take the other's holds.

**What is left to `takeover`.** An old `source.dir` that is still there, or can't be read, can't be told from a second source's, unless [the subvolume's old path has gone](old-state-hides-moved-holds.md). Nor can a directory without a mark.

**Cost.** The source can't know of those holds until a destination calls, so it begins a scan, which the call interrupts. While a destination needs a snapshot that is gone, each of its calls reads the root tree.

**Tests.** `TestMovedHoldsAreTakenBackWhenADestinationNeedsOne` and `btrfs.TestFindTakesOnlyTheHoldsOfAnEarlierRun`.
