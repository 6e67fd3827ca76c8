# The `directory` driver refuses a later btrfs snapshot whose match has older files, once the last is pruned

**Found by** a tester of the drivers, from the code. The pattern names a directory inside the snapshots. The site swapped a directory above it for an earlier release's, took a snapshot, and deleted the one before.
The source refused the new one as older and named `--allow-older`. New jobs got the deleted one, and `EIO`. d25255d doesn't adopt it either, and says nothing.

**Promise.** TREE14.

**Cause.** `result` in `internal/source/driver/directory/age.go:205` takes a lower newest ctime for a disk that was put back from an image, if the last snapshot is gone. A rename above the match lowers it too.

**Test.** `e2e/bugs/drivers/swapped-tree-is-refused-after-pruning.sh`.

Open.
