# A failed move drops the only copy

**Found by** the tester of the stores' fixes. A pin had its [first copy](down-store-loses-an-expiring-pin.md), and its snapshot was about to be pruned. The second store came back without room, and the copy was freed.

**Cause.** The move was abandoned, on the source's word that the hold was still whole.

**Fix.** The pin records a whole first copy, which [outlasts an abandonment](../room-for-evacuation.md).

**Tests.** `TestOnlyTheLastWholeFirstCopyOutlastsAnAbandonment`, `TestWhatAMoveKeepsWhenRoomIsShort`, and the script.

**Cost.** A field of `Pin`. Such a pin keeps its room until it ends, though it frees nothing at the source.
