# A node's `chmod` opened another's private result

- **Found by** the second tester of the fixes to layers.
- **How it showed.** Mode 600 became 744.
- **Cause.** The writing node's own `chmod` passed for this layer's.
- **Fix.** Only this layer's counts.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/nodes-chmod-opens-anothers-private-result.sh`.
- **Cost.** None.
