# A source that had lost its directory left the site's holds for good

Found by a tester of the source's holds; K15. Script: `source-holds/lost-state-leaks-holds.sh`.

A recovery found only the snapshots that a destination had, so nobody ran `release` on the others. Releasing every other match is safe only if all destinations have
called, and their list was lost too. It now comes back [with their calls](late-site-loses-its-pin.md). Once all have listed their pins, and those are held again, the
source has the driver release the rest. If no caller had the list, a note says so, and the next start does it.

Test: `TestADriverThatHasLostItsStateGetsItsHoldsAgain`.
