# A restored node and a lost source end a pin

**Found by** a tester of the fix for [late-stores-cost-a-pin-its-number](late-stores-cost-a-pin-its-number.md). Script: `e2e/bugs/pins/restored-node-and-lost-source-end-a-pin.sh`.

A `directory` source has no place for a copy of its catalog. `source.dir` is lost, and the catalog node is restored with head 1. The source recovers from it, and numbers a new tree 2 while the stores and the worker of a pin on the old 2 are down.
Once they start, a waiting job pins the new 2. A pin lifetime later the old pin ends with `ESTALE`, against PIN1 and TREE7.

**Cause**, by reading. `DoubtNumbers` in `internal/meta/control/untold.go` acts only on a state with no head, so a restored one makes pins on a head whose number a returned pin has.

**Fix.** `DoubtNumbers` also covers a head that comes before restarted nodes are vouched for. If the stores have seen a higher number still, the source adopts its newest
copy again, provided that the directory of their last tree is still there (`headPassed`).

**Tests.** `TestNoPinGetsANumberThatARestoreHasLost`, and `e2e/bugs/pins/restored-node-waits-for-a-new-copy.sh`.
