# Three retirements left no copy of the tree

Found by a tester of the catalog nodes. Script: `e2e/bugs/catalog/retire-before-the-heir-has-the-tree.sh`.

The catalog nodes were replaced one by one with the link cut, each once the last new one voted. Every `retire` succeeded, and then no node had the pinned tree.

**The cause.** `Retire` counted votes, and a node votes as soon as it has the control state, long before it has a tree.

**The fix.** `checkHeirs` (`internal/meta/control/heirs.go`) runs in the transaction that retires. For the head, the next head and each pinned or held snapshot
that the leaving node has, or may have if it is down, most of the rest must list it. Otherwise the call fails with `ABORTED`, and `retire` prints the reason and
asks again. Being in the transaction keeps two retirements from counting on each other. `status` names a node that has had no tree for 10 s.

**The test.** `TestRetiringWaitsUntilTheHeirsHaveTheTrees` in `internal/node`.

**The cost.** `retire` takes as long as the copy.
