# A new catalog disk costs an outgrown rule its files

**Found by** the tester of the fixes to evacuation and `keep`. A rule had outgrown its room by 2,000 moves. Once a catalog node with a new disk led, it kept nothing.

**Cause.** [The fix for many moves](many-moved-files-unkeep-a-rule.md) asks the catalog when each name came. To one that got its tree in one piece, all are equally new. The state has only 32 of them.

**Open.** Nothing was built. The state would need a record that grows with the moves, or the stores' marks would have to be counted.
