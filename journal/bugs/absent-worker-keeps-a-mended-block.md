# An absent worker keeps a mended block

**Found** as the cost of [an earlier fix](restore-brings-a-mended-block-back.md). A worker was off from before a mending until after the catalog nodes were wiped, and then served the wrong block from its disk.

**Cause.** Only the catalog nodes recorded that something had been mended.

**Fix.** The store keeps its word in `recheck.json`, and repeats it to catalog nodes that lack it. They then give the site a new value, which no worker can have had.

**Tests.** `TestARestartedStoreCanTellWipedCatalogNodesOfItsMending`, and the script.

**Cost.** A wipe of the catalog nodes empties the workers' caches, at a site that has been upgraded or mended.
