# A store that is down loses an expiring pin

**Found by** the tester of the core. One of two stores was down for the second half of `kept_for`. The site pruned the snapshot, and the pin's file gave `EIO`.

**Cause.** The move waited for the second copy of its first batch, so the rest never crossed.

**Fix.** If its hold is expiring or gone, a move [first has one copy kept](../room-for-evacuation.md) of all its files. It still ends only with two.
If the store stays down until the snapshot that the pin is moving to expires too, the move begins again for the head.

**Tests.** `TestAnExpiringPinGetsOneCopyWhileItWaitsForTheSecond`, `TestAMoveThatWaitsBeginsAgainOnceAHoldExpires`, `TestAFirstCopyNeedsNoSecondMachine`, and the script.
