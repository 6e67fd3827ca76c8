# A restore brings a mended block back

**Found by** the tester of the stores' fixes. A worker read right after a mending. Once the catalog node had lost its disk, it read the wrong block from its disk cache again.

**Promise.** A read gives its snapshot's bytes.

**Cause.** `Site.mended` goes back with the catalog nodes, and a store has its own value only in memory. The cache only changes its seed, so the old seed finds the old blocks again.

**Test.** `e2e/bugs/reads/restore-brings-a-mended-block-back.sh`.

Open.
