# A script's `chmod` or link brought a draft back

- **Found by** the work on [the order of changes](../order-of-changes.md).
- **How it showed.** A script wrote a file, a step on another node replaced it, and the script ran `chmod` or `ln` on its own. `DIR` got the script's.
- **Cause.** Contents were dated by their ctime.
- **Fix.** They are dated by their last write or rename. The `chmod` narrows the other node's file.
- **Test.** `TestOverlappingChanges`.
- **Cost.** None.
