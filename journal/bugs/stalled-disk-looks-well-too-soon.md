# A stalled disk looked well too soon

**Found by** CI. `TestReadsGoRoundADiskThatStalls` failed once: the store had no problem, and then refused a read as stuck.

**Cause.** By reading, a stall shared one field with the last write's failure. Another lane's success cleared it, and the stalled batch's watcher set it again 20 ms later.

**Fix.** Stalled batches are counted apart, and the disk fails writes while there is one. It costs nothing.

**Test.** `TestAStalledWriteLeavesItsCallersBufferAlone`. The test that failed is unchanged.
