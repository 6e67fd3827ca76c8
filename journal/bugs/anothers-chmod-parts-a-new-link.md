# Another job's `chmod` parted a new link

- **Found by** the tester of the fixes to layers.
- **How it showed.** The next job had two files.
- **Cause.** The old name wasn't copied, to spare the other's mode.
- **Fix.** It is copied, and gets that mode back.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/anothers-chmod-parts-a-new-link.sh`.
- **Cost.** None.
