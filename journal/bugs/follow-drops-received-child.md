# A received child showed as an empty directory

**Found by** a tester of the ZFS driver. After `zfs send -R | zfs receive`, the view lacked the child's files, and `status` said that all was well.

**Cause.** A dataset that was younger than the top's snapshot counted as made since. A received child always is.

**Fix.** That rule now holds only for a snapshot that was taken in this pool. A [received one with children](follow-mixes-received.md) is refused, and `status` says why.

**Test.** `TestFollowingRefusesReceivedChildren`, and `e2e/bugs/zfs/follow-drops-received-child.sh`.
