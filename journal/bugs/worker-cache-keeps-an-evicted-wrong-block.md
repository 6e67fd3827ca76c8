# A worker's cache keeps an evicted wrong block

**Found by** the tester of the stores' fixes. The stores evicted a wrong block before its recheck. A worker that had cached it went on serving it to new jobs.

**Promise.** A read gives its snapshot's bytes.

**Cause.** `Site.mended` changes only when a store replaces a block, and not when a recheck ends.

**Test.** `e2e/bugs/reads/worker-cache-keeps-an-evicted-wrong-block.sh`.

Open.
