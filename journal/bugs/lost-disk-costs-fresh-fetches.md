# A lost disk costs fresh fetches, though no store says `copying`

K16, shown by a tester of the remaining bugs. Script: `e2e/bugs/stores/lost-disk-costs-fresh-fetches.sh`.

While a job reads cold files, `status` shows both stores serving. One's disk is lost and the link is cut, and some files that the job had read then wait for the link. It is a race, so the
script loses up to eight disks. A loss 15 s after the job cost nothing. `docs/stores.md` allowed this (STORE4), but `docs/promises.md` says that a lost store costs no hydrated block.

**The cause.** A block was served before it had its second copy, and a store said `copying` only for copies that were 10 s late.

**The fix.** A block's flight ends once its other holders have synced it, and a reader who comes meanwhile joins that flight. Fresh copies no longer linger or rest. A block can be fetched again,
and one slow store mustn't stop the others, so the wait ends after 0.5 s, and nobody waits while some copy is that late. A store says `copying` exactly while readers have had a block whose copy is under way.

**Tests.** `TestReadersWaitForTheSecondCopy` and `TestReadersGoOnWithoutALateCopyAndTheStoreIsRepairing`. They replace `TestACopyThatIsOnTimeIsNoRepair` and `TestAStoreIsRepairingWhileACopyIsLate`, whose assertions they keep.
A tester who didn't write them found both assertions kept, but noted that "on time" was 10 s and is now 0.5 s, so streams at the disks' full speed keep every store `copying`.

**Cost.** A prototype without the later reader's wait was timed in turn with the code before it, three times each, by the bursts of [the fixes' cost](../cost-of-the-fixes.md).

| Slowest job, s | Before | After |
|---|---|---|
| Serial cold reads, without look-ahead | 6.82, 6.75, 6.74 | 6.95, 6.96, 6.92 |
| 150 workers with look-ahead | 24.4, 23.8, 23.4 | 24.6, 23.7, 26.0 |

That is about 2 ms for each cold read. A second store whose disk takes just under 0.5 s slows its share of cold reads by that much.

**What it doesn't cover.** After one store's loss, full stores take no repaired copies, since each would evict another block. A second loss then costs those blocks, as eviction would have.
