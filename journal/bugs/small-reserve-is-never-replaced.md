# A reserve that is too small is never replaced

**Replaced:** [the reserves are deleted](../no-reserves.md), with their scripts and tests.

**Found by** a fixer, by reading. Two small stores stayed reserves beside one with room, so nobody kept the trees.

**Cause.** Only silence cost a reserve its place.

**Fix.** So do 5 minutes of failing without the head. It keeps its pinned trees until another has them (`nextReservesLocked`, in `meta/replica/appoint.go`).

**Cost.** The leader doesn't know the stores' sizes, so finding the large one can take several turns. If all are too small, two try every 5 minutes.

**Test.** `replica.TestAReserveThatKeepsFailingIsReplacedOnceAnotherHasItsTrees`.

`TestNoReserveIsDismissedWhileAPinLacksItsTree` now takes its two reserves in either order, since one that is leaving comes last. A second reader found it as strict about which stay.
