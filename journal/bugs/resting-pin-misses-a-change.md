# A resting pin misses a change

**Found by** the tester of the fixes to evacuation. Script: `e2e/bugs/source/resting-pin-misses-a-change.sh`. It came with [first copies](../room-for-evacuation.md) for pins that fit only once.

Between two tries such a pin had no next hold. One more file changed, the source released the snapshot before, and the site pruned the pin's own. That file gave `EIO`.

**Cause.** A first copy has only what its next hold lacks, and nothing kept that hold.

**Fix.** The pin holds it until a later first copy is whole, and stops resting when it expires.

**Tests.** `TestAPinWithOneCopyHoldsWhatHasTheRestAndLeavesThatInTime`, `TestOnlyTheLastWholeFirstCopyOutlastsAnAbandonment`.

**Cost.** One more hold and tree for each such pin.
