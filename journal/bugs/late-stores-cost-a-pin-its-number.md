# Late stores cost a pin its number

**Found by** a developer, when the control of `pins/reserve-refuses-a-tree-that-fits.sh` gave `BUG` in 2 of 10 runs. Script: `e2e/bugs/pins/late-stores-cost-a-pin-its-number.sh`. d25255d keeps no such pin at all.

A `directory` source has no place for a copy of its catalog, and `source.dir` and the catalog node are lost. The new tree is published as snapshot 1, which is a live pin's number.
A pin lifetime later that pin ends. In one run the site took the old tree back instead, and then replication stopped and no job started.

The script shows it only if the pin's agent calls after the offer: in 6 of 14 runs, and on another day in none of 12. `pins/early-job-costs-a-lost-pin-its-number.sh` pauses that agent too, and starts a job meanwhile.

**Causes, and their fixes.** A catalog has one tree of each number, so the old tree can return only once the head has left its number.

| Cause | Fix | Test |
|---|---|---|
| The source went on only for a witness that had seen a higher number than the head's | It also adopts its newest snapshot again for a pin that has the head's (`rivalledLocked`) | `TestPinsKeepTheirTreesThoughTheirNumbersWereGivenAgain` |
| A recovery made it forget that its catalog began empty, so it didn't go on even for a higher one | It remembers, unless the recovery empties the catalog | The same |
| A new job could pin that head | No pin is made until the stores have been heard, and the head is past their pins (`control/untold.go`) | `TestNoPinGetsANumberThatALostPinMayHave` |
| The source's offers waited for a loan, which waited for an offer | A tree whose number is in use holds up no offer | `TestNoLoanHoldsUpAHeadThatMustMoveOnFirst` |
| An old tree with a higher number came back first, and followed a newer one as the head | The loan waits until the head is past it | `TestAnOlderTreeIsNotBorrowedAboveTheHead` |
| By reading: the loan replaced an offer that was being published, so nobody had the head | An offer keeps its number | `TestABorrowedTreeReplacesNoneThatMayBecomeTheHead` |

**What failed.** Holding back the loan for any tree with the head's number. The source doesn't go on for one that no pin has, so `pins/both-catalogs-lost-and-the-reserves-are-late.sh` hung.

**Cost.** With such a source, a new site's first job waits until a store has started. No file could be read before that anyway. A reused number costs one more walk.

**What is left** is [a site whose first store is empty](empty-store-hides-a-lost-pins-number.md).
