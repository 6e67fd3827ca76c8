# A catalog node without the right trees makes the stores drop their files

**Found by** a reader of the code, and shown by a fixer. The catalog node ran for 8 s on the disk that it had in an earlier set-up. The store dropped its contents, and with the source down a pin's hydrated files couldn't be read.

**Promise.** Hydrated contents survive restarts, and a node with an old disk catches up before it answers.

**Cause.** `Dead` called everything dead that was missing from the node's own trees and no newer than their newest. It answered before the node had any state, and while it lacked a pinned tree.

**Fix.** It answers only when the state is complete and the node has the head and every pinned tree, and only up to that head (`Replica.Settled`). Otherwise the store asks another node.

**Cost.** No dead contents are dropped during the grace after a restore, or while no node has some pinned tree. Eviction goes on.

**Tests.** `TestOnlyANodeWithEveryLiveTreeIsSettled`, `TestNothingIsDeadBeyondTheSettledHead` and `e2e/bugs/operator/earlier-catalog-drops-hydrated-files.sh`. A node of this set-up that lacks one pinned tree has only the Go test.
