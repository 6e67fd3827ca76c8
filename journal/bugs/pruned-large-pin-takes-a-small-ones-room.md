# A pruned large pin takes a small one's room

**Found by** the second tester of the core. Script: `e2e/bugs/source/pruned-large-pin-takes-a-small-ones-room.sh`.

A pin that didn't fit was pruned. Its rescue filled its user's share for good, so their later small pin wasn't evacuated, and got `EIO`.

**Cause.** The fix of [outage-ends-a-pins-evacuation-for-good](outage-ends-a-pins-evacuation-for-good.md) rescued pruned pins. A rescue that fails gives no room back, since it may have the only copies.

**Fix.** That fix was first undone. Now a pruned pin's rescue [gives back what isn't whole](../room-for-evacuation.md).

**Tests.** `TestWhatAMoveKeepsWhenRoomIsShort`, and the script.
