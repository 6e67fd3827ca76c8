# A refused `pause` starts at a handover

Found by the tester of the fixes for source machines. It came with [the inherited pause](handover-ends-a-pause.md).

**Cause.** `source.dir` was written first, and readers copied it.

**Fix.** The reign's folder is written first.

**Test.** The script.
