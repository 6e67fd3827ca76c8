# A second reader evicts only copies

**Found by** the tester of the stores' fixes. On full stores with single copies, a second job's reads evicted 20 MB that no other store had.

**Cause.** The [fix for shared files](shared-files-lose-their-second-copy.md) made their second copies as it does fresh ones, which evict.

**Fix.** They are made only where there is room.

**Tests.** `TestASecondReaderCostsFullStoresNoBlock`, and the script.

**Cost.** On full stores, a second copy that went before the second job came stays lost.
