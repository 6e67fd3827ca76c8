# A large pin's first copy takes a small pin's room

**Found by** a tester of the fixes to evacuation. One store of three was down for a while. A pin of 100 MiB then kept 153 MiB, and a later one of 30 MiB got `EIO` once the site had pruned it. It holds at 3f3afe6d, so it is a regression.

**Cause.** First and second copies had the same labels. Since b1f2486f no try was abandoned once the pin had a whole first copy, so a partial second stayed too, and the stores' repair added to it.

**Fix.** [First copies have labels of their own](../room-for-evacuation.md), so the second are given back alone.

**Tests.** `TestWhatAMoveKeepsWhenRoomIsShort`, `TestOnlyTheLastWholeFirstCopyOutlastsAnAbandonment`, `TestAWholeFirstCopyStaysWhenItsSecondIsAbandoned`, `TestAFirstCopyNeedsNoSecondMachine`, and the script.
