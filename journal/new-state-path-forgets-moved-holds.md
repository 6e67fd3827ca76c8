# A source that loses `source.dir` and its name too misses its earlier holds

Left by [an earlier fix](lost-state-forgets-moved-holds.md). Script: `e2e/bugs/operator/new-state-path-forgets-moved-holds.sh`.

A btrfs subvolume is renamed, and `source.dir` is lost and gets a new path, with no snapshot in between. The source has no snapshot in common with the destination, so replication stops and `takeover` is asked for. The earlier holds are whole, but the source doesn't know them.
Replacing the CA along with the loss, or a rollback that moves the snapshots directory, should do the same, which the script doesn't show.

**The promise.** PIN1, READ2, SRC3 and HOLD1.

**The cause.** A snapshots directory's mark is the deployment, the subvolume and the path of `source.dir` (`internal/source/driver/btrfs/owner.go`). With one changed, it looks like another source's. No fix was tried.

Open.
