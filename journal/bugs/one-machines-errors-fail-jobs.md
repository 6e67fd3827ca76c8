# One machine's errors fail jobs

Found by the tester of the source. Files gave `EIO`, though a reader could read them.

**Cause.** The taker's errors shared one clock past 4,096 files, and its first refusal ended a fetch.

**Fix.** A store takes a refusal only once every machine that is up has tried the block.

**Test.** `TestOneMachinesErrorCountsOnlyOnceTheOthersHaveTried`.

**Cost.** With readers, a damaged file takes about 2 s longer to fail.
