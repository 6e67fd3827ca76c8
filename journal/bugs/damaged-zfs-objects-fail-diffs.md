# A damaged block of ZFS objects failed every diff

Shown by the fixer of the drivers, beside [a damaged directory](damaged-zfs-directory-fails-diffs.md). Script: `e2e/bugs/zfs/damaged-zfs-objects-fail-diffs.sh`.

**Cause.** ZFS's own comparison ends with `EIO` at a changed block of objects that it can't read, and can't start after it.

**Fix.** If that lasts for 10 s, the dataset is listed in full, and the directories that name those objects are unlisted. Later diffs pass over the block, since it doesn't change.

**Test.** `zfs.TestADamagedBlockOfObjectsFailsOnlyItsDirectory`.

**Cost.** That dataset is listed twice, and its files cross the link again when they are read.
