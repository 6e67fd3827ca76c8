# A head's failed evacuation is unexplained

**Found by** the tester of the core. A pin on an expiring head didn't fit in the stores. `status` said that the snapshot was still needed, but only the catalog node's log said why.

**Cause.** The leader passed on a failure only for holds that the source had named for evacuation, which the head never is.

**Fix.** It does so for expiring holds too, until that pin's move succeeds.

**Test.** `TestAFailedMoveOfAPinOnTheHeadIsReportedUntilItSucceeds`.
