# A leaderless store evicts kept files

**Found by** the tester of the pins. While no catalog node led, a pass evicted a kept environment, and spared files that no rule had any more.

**Cause.** Marks were never taken off. In doubt all counted as covered, overflowed their budget, and the oldest were shed.

**Fix.** A disk reviews its marks whenever 1/32 of it has got new ones. New marks come only from a leader, so the old ones never take more than the slack that rules aren't promised.

**Tests.** `TestOldMarksCrowdOutNoneWhileTheLeaderIsSilent`, and the script.

**Cost.** One reading of the index for each review, and at the first mark after a start.
