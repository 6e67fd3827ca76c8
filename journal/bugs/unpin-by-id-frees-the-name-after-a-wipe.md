# `unpin --id` after a wipe frees the pin's name

A tester of the promises found it while tracing [another failure of `unpin`](unpin-succeeds-and-ends-nothing.md). Script: `e2e/bugs/recovery/unpin-by-id-frees-the-name-after-a-wipe.sh`.

All catalog nodes are wiped, and `unpin --id` reaches them before any store or the source has answered. It exits 0. A late worker that asks for the pin's name then gets a newer tree, and no error.
That breaks `one-tree-a-job`. d25255d has it too.

**The cause.** For an id, `Unpin` in `internal/meta/control` waited only while `unvouched`, which wiped nodes aren't until somebody answers.
It so recorded an ended id without a name. That record kept the stores' copy of the pin out, and its name with it.

**The fix.** It waits on `namesInDoubt`, as it does for a name. So does `Jobs`, which listed no ties. A site can still go on without its stores, after `dismiss --witnesses`,
so a store's pin that was ended by its id meanwhile now leaves its name ended.
The other users of `unvouched` need a head, or only take evidence in.

**Tests.** `TestWipedNodesSayNothingOfPinsBeforeTheStores` and `TestAPinThatWasEndedWhileLostKeepsItsNameEnded` fail without it.

**The cost.** On wiped nodes `unpin --id` waits for the stores.
