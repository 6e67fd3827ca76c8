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

**The script's set-up was wrong.** It required a `warm` of 63 MiB into room for 57 to succeed. That held only while second copies lagged: `warm` said that all was there, and its own copies then
evicted 1 to 8 of the files. Now that [copies come first](lost-disk-costs-fresh-fetches.md), `warm` rightly reports them as cold. The script accepts that one report, and requires 230 of the 250 blocks to be hydrated. Its verdict is unchanged.
A tester who didn't write the change found the script as strict: it still fails on d25255d (249 blocks, then 235), and holds on the final code (248 and 248).

**The stores hold as much as they did.** In three runs of the original script, d25255d had 250, 248 and 245 blocks after `warm`. It exited 0 because it didn't look for what had been evicted.

**Tried: second copies that never evict.** A fresh copy was refused unless the store had room, or could make it by dropping other second copies. The original script then passed three times of three,
with all 250 blocks. But first copies still evict, so they take over a full store. Three stores of 32 MiB were given 1,600 blocks of 200 kB, twice each way:

| Second copies | Blocks left | With one copy | Of the last 40 fetched |
|---|---|---|---|
| Evict, as now | 246 | 32 | 0 |
| Never evict | 458 and 459 | 453 and 456 | 35 and 37 |

So `copies = 2` would mean one on any site that has filled, and a lost store would cost its whole share. That breaks a promise, and wasn't kept.
