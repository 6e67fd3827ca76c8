# An unpin comes before the hand-back

Found by a tester of restores. `unpin NAME` exited 0 from a restored state, and the stores then handed the pin back. Ending a pin now waits out the doubt, as making
one does, and so does `unpin --all`. The scheme is in [head-without-witnesses.md](../head-without-witnesses.md). The test is
`control.TestWhatWasConfirmedOutlivesTheCatalogNodesDisks`.

Script: `e2e/bugs/recovery/unpin-before-hand-back.sh`.
