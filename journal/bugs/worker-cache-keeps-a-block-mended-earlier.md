# A worker's cache keeps a block that was mended earlier

**Found by** the tester of the stores' fixes. The stores had been mended under ca881442, and after the upgrade a worker still served the wrong block.

**Cause.** Only [replacing a block](worker-cache-keeps-a-mended-block.md) told the workers.

**Fix.** So does the end of a store's whole recheck, which every upgrade brings.

**Tests.** `TestWorkersDropTheirCachesThoughARecheckFindsNothing`, and the script.

**Cost.** After an upgrade, the workers' caches are emptied once for each store that ends its recheck, and likewise when a store has lost `node.dir` and kept its disks.
