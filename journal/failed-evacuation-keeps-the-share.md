# A failed evacuation kept the share

Found by a tester of the stores. Script: `e2e/bugs/stores/failed-evacuation-keeps-the-share.sh`.

A pin that could never fit filled its user's share, and their small pin was refused for good.

**Cause.** Labels went only with their pins.

**Fix.** Each attempt's labels carry its own id. One that runs out of room abandons them, if the source has just said that the old hold is intact. No other attempt counts those
labels, so even a deposed leader can do no harm. A store that was down hears of it from the others' answers to its repair.

An attempt that is cut short by a change of leader [leaves its labels](interrupted-evacuation-keeps-the-share.md) until its pins end.

**Shown by** `evacuate.TestAUserWithoutRoomStopsAtOneBatchAndHoldsUpNoOther`, `evacuate.TestARescueWithoutRoomGivesUpNoLabel`, `store.TestAnAbandonedMoveFreesOnlyItsOwnLabelsOnStoresThatMissedItToo`.
