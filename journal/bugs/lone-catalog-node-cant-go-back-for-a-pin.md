# A lone catalog node can't go back for a pin's tree

**Found by** a tester, in what [an earlier fix](restore-of-both-ends-an-evacuated-pin.md) left. `source.dir` and the only catalog node were restored from backups, and the only store was wiped. The worker of a newer, evacuated pin
was paused until the node had a later tree. Its job then got no answer in 40 s for a file that had never changed. If the worker isn't paused, it reads.

**Promise.** A live pin stays readable (PIN1). failures.md asks only that agents be back within a pin lifetime.

**Cause.** The witnesses didn't know the pin, so the node took an offer that passed it. The source had the pin's tree, from the copy beside the holds. But a node could take an older tree only by dropping
its head, and did so only while a neighbour had that.

**Fix.** [A catalog takes a tree below its newest](restore-passes-a-pin-that-is-heard-late.md), so the node drops nothing.

**Tests.** `replica.TestNextStep`, `node.TestAPinThatIsHeardOfLateGetsItsTreeBack`, and `e2e/bugs/pins/lone-catalog-node-cant-go-back-for-a-pin.sh`.
