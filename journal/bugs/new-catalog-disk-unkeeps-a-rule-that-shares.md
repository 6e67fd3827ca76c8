# A new catalog disk costs an outgrown rule that shares a file

**Found** as what [an earlier fix](new-catalog-disk-unkeeps-an-outgrown-rule.md) leaves, and by a second tester of that, who showed that any user's rule will do. Script: `e2e/bugs/keep/new-catalog-disk-unkeeps-a-rule-that-shares.sh`.
A rule has outgrown its room by over 32 moves, and a catalog node with a new disk leads. Once another rule marks any of its files, it keeps nothing until it fits again.

**Cause.** Only the stores' marks then say which files it had, and a mark doesn't say whose it is.

**Open.** Going on regardless was tried, and let one user's files push out others' kept ones. A mark would need its rule's name, or the state a record that grows with the moves.
