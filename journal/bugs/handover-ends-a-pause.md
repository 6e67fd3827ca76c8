# A handover ends a pause

Found by the tester of the source. The new taker adopted snapshots.

**Cause.** Readers heard of a pause up to a second later, or not at all while down.

**Fix.** The pause is also in the reign's folder, which the next taker inherits.

**Test.** `TestAHandoverKeepsTheLastPauseOrResume`.
