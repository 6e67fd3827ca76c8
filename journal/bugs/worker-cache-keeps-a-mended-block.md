# A worker's cache keeps a mended block

**Found by** the tester of suspected bugs. After the recheck and a restart of the agent, new jobs on one worker still read a wrong block.

**Cause.** Only other stores were told.

**Fix.** A store that replaces a wrong block, in the recheck or for `verify --contents`, gives the site a new random value. That is part of each cached block's name, so older ones are never found again. Flagging unchecked replies instead would have had to pass through feeds and pools, and does nothing for `verify`.

**Tests.** `TestNothingThatWasCachedBeforeAMendingIsFound`, `TestARecheckOutlastsDoubtAndReachesCopiesOnOtherStores`, and the script.

**Cost.** All workers' caches fill again. Memory still needs a restart. The cache is [also erased](restore-brings-a-mended-block-back.md).
