# A joining reader stops new snapshots

Found by the tester of the fixes for source machines. [The wait for a reader](takers-death-strands-the-head.md) lasted for its whole first copy.

**Cause.** Any reader that was following was waited for.

**Fix.** Only one that has the last snapshot is.

**Test.** The script.
