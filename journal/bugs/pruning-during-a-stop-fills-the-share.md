# Pruning during a stop fills the share

**Found by** the tester of the fixes to evacuation. Script: `e2e/bugs/source/pruning-during-a-stop-fills-the-share.sh`.

The site pruned a large pin's snapshot while the source was stopped. Its rescue didn't fit, kept the share, and a later pin lost its files.

**Cause.** Only a running source reported a pruning. Any other rescue gave nothing back, since it may have followed a restore.

**Fix.** Every rescue gives back [the moves that no restore can have hidden](../room-for-evacuation.md).

**Test.** `TestWhatAMoveKeepsWhenRoomIsShort`.
