# A worker's cache keeps an evicted wrong block

**Found by** the tester of the stores' fixes. The stores evicted a wrong block before its recheck, and a worker served it for good.

**Cause.** No store replaced it, so none told the workers.

**Fix.** [The end of a recheck](worker-cache-keeps-a-block-mended-earlier.md) does.

**Tests.** `TestWorkersDropTheirCachesThoughARecheckFindsNothing`, and the script.

**Cost.** None.
