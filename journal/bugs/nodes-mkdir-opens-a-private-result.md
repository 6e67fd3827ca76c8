# A node's `mkdir` opened a private result

- **Found by** the tester of the fixes to layers.
- **How it showed.** As [between jobs](jobs-mkdir-opens-a-private-result.md).
- **Cause.** The same.
- **Fix.** The same.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/nodes-mkdir-opens-a-private-result.sh`.
- **Cost.** None.
