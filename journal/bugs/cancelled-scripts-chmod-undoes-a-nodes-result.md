# A cancelled script's `chmod` undid a node's result

- **Found by** the second tester of the fixes to layers.
- **How it showed.** The script's old files replaced what another node's step had saved.
- **Cause.** A `chmod` of a new directory passed for a rename, which dated all below it.
- **Fix.** The kernel tells the agent of each rename, as in [the model](../order-of-changes.md).
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/cancelled-scripts-chmod-undoes-a-nodes-result.sh`.
- **Cost.** None.
