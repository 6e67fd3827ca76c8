# status and verify passed over lost evacuated data

Found by a tester of the operator's tools. Script: `e2e/bugs/operator/verify-passes-lost-evacuated-data.sh`.

Both stores were restored from before an evacuation. The pin's files gave `EIO`, `status` had no problem, and `verify` exited with 0.

**Cause.** Only the stores' labels say what is kept, and they went with the blocks.

**Fix.** A store that has to fail an evacuated pin's read names that pin in `status`, until it ends (`store/losses.go`).

That takes a read. `verify` needs none: a catalog node goes through each evacuated pin's changes again, and has the stores find every block (`meta/evacuate/audit.go`).

**Shown by** `store.TestAPinWhoseBlocksWentWithTheirLabelsIsReported`, `evacuate.TestAnAuditFindsThePinThatHasLostABlock`.
