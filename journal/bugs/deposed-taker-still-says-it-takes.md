# A deposed taker still says that it takes

Found by the tester of the source. With only its own `catalog_copy` hung, it outlived a handover, and confirmed a `pause` that had no effect.

**Cause.** It learnt of a successor only from its own rename.

**Fix.** Each machine's report has its reign, and a taker yields to a later one. `pause` needs the reign.

**Test.** The script.
