# Restarted voters forgot which tree a mirror had

Found by a tester of the catalog nodes. Script: `e2e/bugs/catalog/restarted-voters-drop-a-mirrors-tree.sh`.

A mirror was down during a rolling restart, and was then sent 27 MB for 100 changes.

**The cause.** What a neighbour has was known only in memory.

**The fix.** Until every member has answered, a node keeps the snapshots that it had at its start. Whatever it had spared is among them, so nothing need be stored.

A tester of the core noted the reverse: after the voters were restored, a mirror dropped its newer trees to fetch the older head. It now keeps them while the leader
says that pins may be missing.

**The tests.** `TestWhichTreesAreKept` and `TestAMirrorKeepsItsNewerTreesWhileTheVotersAreBeingRestored`.

**The cost.** While a member stays down, each restart of a voter keeps the trees of that moment. Retiring the member frees them.
