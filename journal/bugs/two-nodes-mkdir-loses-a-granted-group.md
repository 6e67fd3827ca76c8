# Two nodes' `mkdir` loses a granted group

- **Found by** the second tester of the [order of changes](../order-of-changes.md).
- **How it showed.** Both left a directory with mode 2775 and a group that their user isn't in. The next job found 700.
- **Cause.** The second was narrowed by the first one's copy, which is closed since it lacks that group.
- **Fix.** It is narrowed by the style that the manifest has for that.
- **Test.** `TestTwoNodesDirectoryKeepsAStyleThatItsCopyLacks` and `e2e/bugs/layers/two-nodes-mkdir-loses-a-granted-group.sh`.
- **Cost.** None.
