# A tree that was listed again failed the files that a worker knew

**Found** while mending [the loss of both catalogs](source-and-catalogs-lost.md). A cold file that a running view had looked up waited, and then gave `EIO`.

**Cause.** The view kept its old stubs, whose versions the source no longer knew. The source can't match them: an inode number and a size don't say which snapshot the reader has.

**Fix.** The view knows its snapshot. A read that is told "gone", or has waited 3 s, asks a catalog node for that inode in that snapshot (`reader/view/relist.go`). If the entry has the same
generation, size, mtime and ctime under another stub, the read begins again with it, and the worker drops that snapshot's cached listings. Watching the pin's digest would have missed
a later view that takes old listings from the worker's cache.

**Cost.** A read that waits asks a catalog node after 3 s, and in the end every 15 s. One whose contents are gone waits for a catalog node before it fails.

**Test.** `view.TestAKnownFileReadsAfterItsTreeWasListedAgain`, and `e2e/bugs/recovery/relisted-tree-fails-known-files.sh`.
