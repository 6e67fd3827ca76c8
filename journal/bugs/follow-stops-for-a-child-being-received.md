# With follow, a child that was being received stopped all snapshots

**Found by** a tester of the drivers. `zfs snapshot -r` passes over a child whose first receive is unfinished, and the source then adopted nothing.

**Cause.** The driver knew such a child only by ZFS's refusal of its own snapshot, and a follower takes none.

**Fix.** The survey reads the `inconsistent` property, and leaves such a child out in both modes. One whose receive ended after the snapshot counts as made since. If the top's snapshot was received too, the child may be a part of it, so that is still refused.

**Test.** `TestFollowingGoesOnWhileAChildArrives`, and `e2e/bugs/zfs/follow-stops-for-a-child-being-received.sh`.
