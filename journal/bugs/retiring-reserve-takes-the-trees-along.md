# A retiring reserve leaves before another has its trees

**Replaced:** [the reserves are deleted](../no-reserves.md), with their scripts and tests.

**Found by** a fixer, by reading. `retire` of both reserves returned while no other store had the pinned trees. A loss of both catalogs just then would end the pins, against PIN1.

**Cause.** A retiring store was dismissed at once, and its last word waited only for its blocks and its vote.

**Fix.** It stays a reserve until another has its pinned trees (`handingOverLocked`, in `meta/replica/appoint.go`), and leaves the site only then. If no other store can take them, it goes once the leading catalog node has them.

**Cost.** That retirement takes one transfer of the tree longer.

**Tests.** `node.TestRetiringReservesHandTheirTreesOver` and `replica.TestARetiringReserveStaysUntilItsHeirHasThePinnedTrees`.
