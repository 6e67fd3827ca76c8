# A full store loses an expiring pin

**Found by** the tester of the stores' fixes. One store of two had no room for a pin, the site pruned its snapshot, and its file gave `EIO`.

**Cause.** A move that lacks room for two copies is abandoned. Only one that [waits for a store](down-store-loses-an-expiring-pin.md) makes a first copy.

**Open.** No fix was built. Keeping every pin that fits in one copy would let a large one fill the share for its whole life, and small ones that now fit in two would be lost instead.
A fix must use only room that no pair of copies could.
