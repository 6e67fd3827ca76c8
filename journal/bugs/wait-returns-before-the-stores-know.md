# `wait` returns before the stores know

A tester of the promises found it with `e2e/record`, seed 150013. Script: `e2e/bugs/recovery/wait-returns-before-the-stores-know.sh`, which showed it in 3 of 3 runs.

Under 5 s after all catalog nodes had restarted, `wait` returned snapshot 12. They were then restored together with the source, and seven new pins got snapshot 11, though every store had kept its disk.
The script widens that gap by starting the stores late, and cuts the link in place of the source's restore. `snapshot --wait` returns early too.
That breaks `applied-stays`, and the promise that a head is confirmed only once most stores have it. No view had shown the newer snapshot.

**The cause.** While the state is unvouched, `keeper.decide` in `internal/meta/control/keeper.go` moves the head with no store's word. Pins wait for the stores,
but `Replica.Wait` and the acknowledgement to the source don't.

**Fix.** Both commands now wait as pins do. The head is still acknowledged at once, since the source's word ends some doubts, but `SyncRequest.unwitnessed` says that the stores lack it.

**Cost.** After all catalog nodes have restarted, both wait until new jobs can start.

**Test.** `node.TestNoSnapshotIsCalledAppliedBeforeTheStoresKnowOfIt`. `TestStoresHandBackALostPin` relied on the early return in its set-up, and now waits for the acknowledgement itself.
