# A retirement stops a first copy growing

**Found by** the tester of the fixes to evacuation. Script: `e2e/bugs/source/retirement-stops-a-first-copy-growing.sh`. It came with [first copies' own labels](../room-for-evacuation.md).

A retirement left a store past a user's share. A small file of a pin with one copy then changed, and was lost though another store had room.

**Cause.** Each try labels all of the first copy again. That store refused the labels, its blocks didn't fit elsewhere, and the pass was given back whole.

**Fix.** After such a pass, the pin adds only what has changed since its first copy. The full pass stays first, since only it replaces what a store has lost.

**Test.** `TestAFirstCopyGrowsThoughThereIsNoRoomToLabelItAgain`.
