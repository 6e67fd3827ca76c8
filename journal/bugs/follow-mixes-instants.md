# A followed snapshot was shown in today's layout

**Found by** a tester of the ZFS driver. Two children changed places between the site's snapshot and its adoption. The view was of a tree that never existed.

**Cause.** The layout was surveyed at the adoption, and applied to snapshots that could be an interval old, or more.

**Fix.** ZFS logs each rename, destruction and change of a property in the pool's history, with its transaction. After its survey, the driver reads the events since the snapshot. If one moved or removed a child of the tree,
it waits for the site's next snapshot, and `status` says which. Datasets that are excluded, or were made since, don't count, nor does a rename of the whole tree. The driver's own snapshots go through the same check.
Moves by `mv` aren't in the history, and are [undone by handle](mv-races-snapshot.md).

Comparing two surveys was rejected: it misses a swap there and back, and there is no earlier survey at the start. Undoing the events would need the old value of `mountpoint`, which isn't logged.
The cost is that such a snapshot is skipped, and so is one with children that the history, a ring of 0.1% of the pool, no longer reaches.

**Test.** `TestFollowingShowsNoLaterArrangement`, `TestFollowingOutlivesThePoolsHistory`, and `e2e/bugs/zfs/follow-mixes-instants.sh`.
