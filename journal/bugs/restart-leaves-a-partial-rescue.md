# A restart leaves part of a rescue

**Found** as the cost of [an earlier fix](restart-during-a-rescue-fills-the-share.md). Script: `e2e/bugs/source/restart-leaves-a-partial-rescue.sh`.
All catalog nodes restart during the evacuation of a pruned pin that doesn't fit. What that try had kept stays until the pin ends, and takes that much of its user's share.

**Cause.** Any such restart may be a restore. The try may have gone on after the backup, and its labels would then have the only copies of a whole pin.

**Open.** The state is the same in both cases, and no witness shows a move. Freeing the labels would [lose a pin](wipe-frees-a-pruned-pins-first-copy.md) to save room. `farsnap unpin` frees them.
