# Retiring into full stores lost hydrated blocks (K11)

Found by a tester of the stores, and by the promise check before. Script: `e2e/bugs/stores/retire-into-full-stores.sh`.

With the link cut, 13 to 17 of 249 blocks were lost, though all would have fitted.

**Cause.** The heirs evicted by age for the hand-over, and so took only copies while second copies stayed.

**Fix.** A full heir *thins*: it drops blocks that their owner has just read, and compacts their segments. An owner drops nothing, so two stores can't rely on each other. A block that
doesn't fit its holder goes to any store with room. If none has, the heirs evict while the source answers, and otherwise the retirement waits and says why. Repair of
evacuated data thins first when the link is down.

**What failed.** The first tests still lost five blocks. Any write armed eviction for a second, even one with room, and spare copies then tipped the disk over. Only a write that needs room arms it now.

Full stores still take no second copies; that is the design.

**Shown by** `store.TestFullHeirsDropSecondCopiesAndNoOnlyOne`, `store.TestRetiringWaitsForTheLinkIfItsBlocksDoNotFit`.

**The script's set-up** needs full stores on which some blocks have one copy. It first got those from a `warm` of more than fits, which succeeded only while second copies lagged, and stopped
doing so once [copies came first](lost-disk-costs-fresh-fetches.md). It now warms 262 blocks with `copies = 1`, and raises that to 2, so repair fills the stores. It requires 230 blocks to be hydrated
before the retirement, and as many after it.

**The stores hold as much as they did.** In three runs of the original script, d25255d had 250, 248 and 245 blocks after `warm`. It exited 0 because it didn't look for what had been evicted.

**Tried: second copies that never evict.** A fresh copy was refused unless the store had room, or could make it by dropping other second copies. The original script then passed three times of three,
with all 250 blocks. But first copies still evict, so they take over a full store. Three stores of 32 MiB were given 1,600 blocks of 200 kB, twice each way:

| Second copies | Blocks left | With one copy | Of the last 40 fetched |
|---|---|---|---|
| Evict, as now | 246 | 32 | 0 |
| Never evict | 458 and 459 | 453 and 456 | 35 and 37 |

So `copies = 2` would mean one on any site that has filled, and a lost store would cost its whole share. That breaks a promise, and wasn't kept.
