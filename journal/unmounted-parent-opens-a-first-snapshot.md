# An unmounted parent dataset opens a first snapshot to all

**Found by** a tester of the ZFS driver, in what remained of `unmounted-parent-opens-the-tree`. The tree was a child of an unmounted dataset whose top has mode 700.
Any user read the first snapshot, and those after it until the parent was mounted. Neither `status` nor `doctor` said so. The same showed once after both sites had lost their catalogs, though earlier snapshots were closed.

**Promise.** SEC5, and `docs/drivers.md`: a user gets a view only if they could reach the live tree at the source.

**Cause.** On `ErrNoPath`, `internal/source/ways.go:47` keeps the ways of the catalog's newest snapshot. An empty catalog has none, which means open to all.
d25255d looks at no directory above the top, so there the tree is always open.

**Test.** `e2e/bugs/zfs/unmounted-parent-opens-a-first-snapshot.sh`.

Open, and untried. Closing the tree to all but root meanwhile would lock users out of a standby whose datasets are never mounted.
