# The `directory` driver writes its catalog's copy into the live tree

**Found by** a tester of the drivers, with block snapshots of an ext4 tree that were mounted under the tree's own `.snapshots`, as is usual with LVM. The source made `.farsnap-copy-*` there.
Every later view has that directory, which only the source's user may enter, so another user's `tar` of a view fails. d25255d writes nothing there.

**Promise.** TREE14 ("Nothing flows back"), and drivers.md, which wants the copy outside the tree.

**Cause.** `mayWriteInBase` in `internal/source/driver/directory/shelter.go:121` allows any base on ext4, XFS, F2FS or tmpfs. Only on btrfs does it ask whether the base is in the snapshots.

**Test.** `e2e/bugs/drivers/catalog-copy-lands-in-the-tree.sh`.

Open.
