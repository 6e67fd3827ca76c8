# A script's `open` and `chmod` undid a node's result

- **Found by** the tester of the [order of changes](../order-of-changes.md).
- **How it showed.** Its draft came back.
- **Cause.** Closing a file that was open for writing passed for a write.
- **Fix.** The witness hears of the writes themselves.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/scripts-open-and-chmod-undo-a-nodes-result.sh`.
- **Cost.** The kernel reports each write, and the agent reads those reports at most every 2 ms.
