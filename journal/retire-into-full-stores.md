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
