# A new node started its copy again at every snapshot

Found by a tester of the catalog nodes. Script: `e2e/bugs/catalog/new-node-never-gets-the-tree.sh`.

A copy of the tree took 23 s, and snapshots came every 5 s. After two minutes the new node had been sent the tree four times over, and had none.

**The cause.** Its supplier kept each neighbour's newest snapshot, but not the one being fetched. The transfer failed, and the node turned to the new head.

**The fix.** A node tells its neighbours what it is fetching, and they keep it. The node goes on wanting that snapshot after a failure or a restart
(`internal/meta/replica/target.go`), so its saved segments stay useful, and then takes a diff to the head. Mirrors and long diffs go the same way.

**The tests.** `TestWhichTreesAreKept` and `TestATransferIsResumedThoughTheHeadHasMoved`.

**The cost.** One more tree on each voter for each node that is fetching.
