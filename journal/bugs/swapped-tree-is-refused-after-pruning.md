# The `directory` driver refuses a later btrfs snapshot whose match has older files, once the last is pruned

**Found by** a tester of the drivers, from the code. The pattern names a directory inside the snapshots. The site swapped a directory above it for an earlier release's, took a snapshot, and deleted the one before.
The source refused the new one as older and named `--allow-older`. New jobs got the deleted one, and `EIO`. d25255d doesn't adopt it either, and says nothing.

**Promise.** TREE14.

**Cause.** A snapshot's age was the newest ctime in the match, which was taken never to fall. A rename above the match lowers it. On btrfs that passed for a disk that was put back from an image, once the last snapshot was gone.
Other file systems have only that time to go by, so there no prune was needed.

**Fix.** The age also counts the ctimes of the names between the snapshot's top and the match (`ctimesAbove`, in `internal/source/driver/directory/age.go`). A directory that was renamed into place has a new one, and so has a new symbolic link.

**Test.** `directory.TestASwapAboveTheMatchIsNewThoughTheLastSnapshotIsGone`, and `e2e/bugs/drivers/swapped-tree-is-refused-after-pruning.sh`. Both run on btrfs only.

**Cost.** Two `stat` calls for each such name.
