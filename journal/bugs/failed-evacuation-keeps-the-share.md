# A failed evacuation kept the share

Found by a tester of the stores. Script: `e2e/bugs/stores/failed-evacuation-keeps-the-share.sh`.

A pin that could never fit filled its user's share, and their small pin was refused for good.

**Cause.** Labels went only with their pins.

**Fix.** Each move's labels carry its number. One that runs out of room is abandoned, if the source has just said that the old hold is intact, and the stores then free them.
The first fix kept that in the leader's memory, which [a restart lost](interrupted-evacuation-keeps-the-share.md).

**Shown by** `evacuate.TestAUserWithoutRoomStopsAtOneBatchAndHoldsUpNoOther`, `evacuate.TestARescueWithoutRoomGivesUpNoLabel`, `store.TestAnAbandonedMoveFreesOnlyItsOwnLabelsOnStoresThatMissedItToo`.
