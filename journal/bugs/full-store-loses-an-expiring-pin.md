# A full store loses an expiring pin

**Found by** the tester of the stores' fixes. One store of two had no room for a pin, the site pruned its snapshot, and its file gave `EIO`.

**Cause.** A move that lacked room for two copies was abandoned. Only one that [waited for a store](down-store-loses-an-expiring-pin.md) made a first copy.

**Fix.** [Every endangered pin gets its first copy first](../room-for-evacuation.md), and keeps it if it is whole.

**Tests.** `TestWhatAMoveKeepsWhenRoomIsShort`, and the script.
