# A node with both roles wrote below an unmounted node.dir

Seen once by a tester of the stores' fixes. It has no script.

The node refused to start, but had made `control`, `catalog` and `lock` on the file system below.

**The cause.** Only opening the store checked the mount, and the catalog role opens first.

**The fix.** The node makes that check before it takes its lock. Only `node.store.dirs` on another disk can show it.

**The test.** `TestNothingIsWrittenBelowANodeDirThatIsNotMounted`.

**The cost.** A start that already waited 6 s for a hung disk in that check waits twice.
