# A restore brings a mended block back

**Found by** the tester of the stores' fixes. After the catalog nodes were wiped, a worker found its old wrong block again.

**Cause.** A [mending](worker-cache-keeps-a-mended-block.md) only changed the names of cached blocks, and the wipe changed them back.

**Fix.** The cache's label has the value, and a new one erases the cache.

**Tests.** `TestNothingThatWasCachedBeforeAMendingIsFound`, and the script.

**Cost.** None. A worker that is off from before the mending until after the wipe [had another fault](absent-worker-keeps-a-mended-block.md).
