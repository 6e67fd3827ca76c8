# A node asked only its first neighbour for the tree

Found by a tester of the core. Script: `e2e/bugs/catalog/bad-sector-starves-a-new-node.sh`.

One sector of `catalog-0` gave `EIO`, and `catalog-2` got a new disk. After 60 s it had no tree, though `catalog-1` was sound.

**The cause.** `supplier` (`internal/meta/replica/plan.go`) took the first neighbour by name, however often it had failed.

**The fix.** After three failures at the sender's end, the next supplier has its turn, and for a leader that includes the source. So it has after 30 s without an
answer, which is what a hung disk gives.

**The tests.** `TestASupplierThatFailsOrIsDamagedGivesWay` and `TestASilentSenderIsNoticed`.
