# An interrupted evacuation kept the share

**Found by** reading, while fixing [failed evacuations](failed-evacuation-keeps-the-share.md). The leader restarted while it evacuated a pin that didn't fit. The same user's small pin was then refused
for room, until the large one ended.

**Cause.** Only the process that ran a try knew its labels. So did only one grouping of the pins: a try with other pins beside it left its labels too.

**Fix.** A move has a number, which the pin keeps through all tries and leaders, and the labels carry. When a try lacks room and the old hold is intact, the pin records that it has abandoned every move
since its hold last changed. No try under those numbers can end after that. A store frees a label once each of its pins has ended or abandoned that move, so one that was down needs no message.
This replaces the leader's memory of its tries, and the stores' of abandoned ones.

**Cost.** Three more fields in a pin.

**Test.** `control.TestAPinAbandonsOnlyTheMovesSinceItsLastArrival`, `store.TestAnAbandonedMoveFreesOnlyItsOwnLabelsOnStoresThatMissedItToo`, and
`e2e/bugs/stores/interrupted-evacuation-keeps-the-share.sh`.
