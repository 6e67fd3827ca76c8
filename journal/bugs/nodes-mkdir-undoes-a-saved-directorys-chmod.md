# A node's `mkdir` undid a saved directory's `chmod`

- **Found by** the second tester of the [order of changes](../order-of-changes.md).
- **How it showed.** A closed directory was kept open.
- **Cause.** Only a new directory narrowed another node's later one.
- **Fix.** A restyled one does too.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/nodes-mkdir-undoes-a-saved-directorys-chmod.sh`.
- **Cost.** None.
