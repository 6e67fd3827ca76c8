# A failed move drops the only copy

**Found by** the tester of the stores' fixes. A pin had its [first copy](down-store-loses-an-expiring-pin.md), and its snapshot was pruned. The second store came back without room, and the copy was freed.

**Cause.** The move was abandoned, on the source's word that the hold was still whole.

**Fix.** A try that has made first copies isn't abandoned.

**Tests.** `TestAFirstCopyStaysThoughTheSecondFindsNoRoom`, and the script.

**Cost.** They keep their room until the next try. If the hold is still whole then, [they go](full-store-loses-an-expiring-pin.md).
