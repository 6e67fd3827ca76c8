# A stalled disk held a cold read for 20 s

Found by a tester of crowds. Script: `e2e/bugs/crowd/stalled-disk-holds-a-cold-read.sh`.

The first cold read that a frozen store owned took 20.1 s.

**Cause.** A write failed only after 10 s. The next store then forwarded the block back, and the frozen one fetched it and stalled again.

**Fix.** The limit is 6 s, the disk is marked as failed before anyone is answered, and [such a store takes no cold request](bad-disk-triples-fetches.md).

**Cost.** A disk that takes over 6 s for one batch has its blocks fetched by another store.

**Shown by** `store.TestAStoreThatCannotWriteFetchesNothing`; only the script shows the time.
