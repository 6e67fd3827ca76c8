# A restart after a `mkdir` failed a `chmod`

- **Found by** the tester of the [order of changes](../order-of-changes.md), which caused it. It was never released.
- **How it showed.** It had no order against another node's `mkdir`.
- **Cause.** The new witness didn't know the directory's style, and so couldn't tell a `chmod` from other events.
- **Fix.** It reads the directories' styles when it starts.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/restart-after-a-mkdir-fails-a-chmod.sh`.
- **Cost.** A restarted agent lists each such layer once.
