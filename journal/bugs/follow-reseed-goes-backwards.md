# A replica that was received afresh went backwards

**Found by** a tester of the ZFS driver. The replica was renamed aside and received again, oldest snapshot first. The source published the oldest.

**Cause.** Snapshots were ordered by `createtxg`, which on a receiver is the time of arrival.

**Fix.** A received snapshot's [age](follow-goes-backwards.md) goes by its `creation` too.

**Test.** `TestFollowingNeverGoesBackUnasked`, and `e2e/bugs/zfs/follow-reseed-goes-backwards.sh`.
