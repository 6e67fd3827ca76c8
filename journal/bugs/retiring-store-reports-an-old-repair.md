# A retiring store reported a failed repair for good

Found by a developer, when `store.TestRetiringHandsOverAndLeaves` failed under `-race` on crowded cores, in 2 of 25 runs.

**How it showed.** A store's last try to restore a second copy of evacuated data had failed, and it was then retired. It handed everything over and left,
but went on reporting a repair, and "can't restore the second copy of evacuated data", though every store was up. A report that both copies were lost would likewise have outlived its pins.

**Cause.** `repairKept` in `internal/store/kept.go` stopped as soon as the store was retiring, and nothing else ends those reports.
The failure detector's shorter wait for a suspected store, which had been the guess, has no part in it.

**Fix.** The loop goes on while the store retires, and repairs nothing. The hand-over reports its own failures.

**Test.** `store.TestAFailedRepairIsNotReportedOnceTheHandOverHasReplacedIt`. The tests' wait for the stores to settle has the same conditions, and now says which one failed.
