# A node's move undid a later `chmod`

- **Found by** the second tester of the [order of changes](../order-of-changes.md). It was never released.
- **How it showed.** A directory that another node had closed was kept open.
- **Cause.** The first event of a new directory passed for a `chmod`, though a move into it gives one too.
- **Fix.** The witness reads each directory's style at its `mkdir`.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/nodes-move-undoes-a-later-chmod.sh`.
- **Cost.** None.
