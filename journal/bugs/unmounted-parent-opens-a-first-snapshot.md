# An unmounted parent dataset opens a first snapshot to all

**Found by** a tester of the ZFS driver, in what remained of `unmounted-parent-opens-the-tree`. The tree was a child of an unmounted dataset whose top has mode 700.
Any user read the first snapshot, and those after it until the parent was mounted. Neither `status` nor `doctor` said so. The same showed once after both sites had lost their catalogs, though earlier snapshots were closed.

**Promise.** SEC5, and `docs/drivers.md`: a user gets a view only if they could reach the live tree at the source.

**Cause.** On `ErrNoPath`, the source kept the ways of the catalog's newest snapshot. An empty catalog has none, which means open to all, and neither has one that d25255d made.

**Fix.** While the top is unmounted, the driver looks into each unmounted dataset above it, through a read-only mount that no path leads to. So a standby that mounts nothing gets the same guards as its primary.
If one can't be read, as when it is locked, the last record stands. With no record only root is admitted, and `status` and `doctor` say why. After a loss of the catalogs, the last record is [that of the holds](unrecorded-guards-are-lost-with-both-catalogs.md).

Closing the tree whenever a parent is unmounted was rejected, since that locks users out of such a standby. A top with no `mountpoint` that was never mounted has no path, and so no guards.

**Test.** `zfs.TestUnmountedDatasetsAboveTheTopGuardIt`, `source.TestATreeWithNoPathGetsEarlierWaysOrElseTheDrivers`, and `e2e/bugs/zfs/unmounted-parent-opens-a-first-snapshot.sh`.

**Cost.** One brief mount of each such dataset for each snapshot, during which a `zfs mount` or `destroy` of it may answer that it is busy. A tree that is unmounted below a locked dataset, with no guards on record, admits only root until the key is loaded.
