# `pins` listed nothing just after a wipe

**Found by** a tester of the promises, in two recorded runs. For about 3 s after all catalog nodes were wiped, `farsnap pins` succeeded with an empty list. Nothing was lost.

**Cause.** Only `unpin --all` heeded the reply's `Unvouched`.

**Fix.** `lease.List` waits until the stores have handed their pins back, and `pins`, both forms of `unpin` and Slurm's sweep use it. `status` must answer at once, so it names the doubt
as a problem from the start, where it was silent for 5 s. `verify` reports evacuated pins as unchecked meanwhile. The stores act only on a complete list, and the Go client lists none.
`TestFirstSetUpWaitsForEveryListedNode` now lets the source answer before it expects no problem, since empty nodes can't tell a first start from a wipe.
A tester who didn't write it found every assertion kept, and the problem before the source's answer required by `TestWipedNodesDenyNoPin`.

**Cost.** `pins` waits whenever new jobs wait for the witnesses, and on a new site until the source has answered.

**Test.** `lease.TestAListWaitsForThePinsThatStoresHandBack`, `control.TestWipedNodesDenyNoPin`, and `e2e/bugs/recovery/pins-lists-nothing-after-a-wipe.sh`.
