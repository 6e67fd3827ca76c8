# A store that had left went on saying "can't retire"

**Found by** `store.TestAFailedRepairIsNotReportedOnceTheHandOverHasReplacedIt`, which failed in 1 of 141 runs on crowded cores.

**Cause.** A store's retirement had succeeded, and it tried again before it had heard the new list of stores. Its heir had heard it, and refused: "has another list of the stores".
Once the store knew that it was off the list, `finishRetiring` did nothing, so nothing ended that report. The hand-over was whole.

**Fix.** A retiring store that is off the list ends the report. It costs nothing.

**Test.** `store.TestAStoreThatHasLeftForgetsALateTry` plants such a report, and fails without the fix.
