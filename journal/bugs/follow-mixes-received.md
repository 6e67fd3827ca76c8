# Snapshots that were received together passed for one instant

**Found by** a tester of the ZFS driver. A parent's and a child's snapshots, taken 2 s apart, were received side by side. The view had a moved file twice.

**Cause.** An equal `createtxg` counted as one instant. On a receiver it only says when the receive ended.

**Fix.** The [pool's history](follow-mixes-instants.md) says whether a snapshot was received, and a received one with children is refused, as the manual always had it.
Comparing `creation` too was rejected: it has whole seconds, and zrepl takes its snapshots within one.
My first test repeated the receives until two ended together, which on 2.1 never happened in 200 tries. The history's events are now given to the code directly.

**Test.** `TestSnapshotsThatArriveTogetherAreReceived`, `TestFollowingRefusesReceivedChildren`, and `e2e/bugs/zfs/follow-mixes-received.sh`.
