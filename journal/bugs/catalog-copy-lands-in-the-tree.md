# The `directory` driver writes its catalog's copy into the live tree

**Found by** a tester of the drivers, with block snapshots of an ext4 tree that were mounted under the tree's own `.snapshots`, as is usual with LVM. The source made `.farsnap-copy-*` there.
Every later view has that directory, which only the source's user may enter, so another user's `tar` of a view fails. d25255d writes nothing there.

**Promise.** TREE14 ("Nothing flows back"), and drivers.md, which wants the copy outside the tree.

**Cause.** `mayWriteInBase` in `internal/source/driver/directory/shelter.go` allowed any base on ext4, XFS, F2FS or tmpfs. Only on btrfs did it ask whether the base is in the snapshots.

**Fix.** The driver doesn't write in a base that is under `.snapshots` or the like, that the newest match has the path to, or that is below a directory with the match's own inode number and birth time, as a block snapshot's origin has.
A btrfs snapshot still goes by its parent, which is exact.

**Test.** `TestTheShelterIsNotInTheLiveTree`, and `e2e/bugs/drivers/catalog-copy-lands-in-the-tree.sh`.

**Cost.** Those sites have no copy until they set `catalog_copy`, and `status` has a note. Plain copies inside the tree, in a folder of another name that the copying leaves out altogether, show no sign of where they are.
