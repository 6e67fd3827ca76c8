# A stalled direct write landed in a snapshot after its offer

Found by a tester of the source's answers; K5. Script: `source-answers/stalled-direct-write.sh`, which is also the test: only a disk that holds back one read can show it.

This is the window that [the flush](../btrfs-snapshots-change.md) left. A writer has found its `nodatacow` extent unshared, and stalls before it queues the write. It holds the live
inode's lock all that time. The stalled write shows nowhere in the tree, but only an extent newer than the last snapshot is overwritten in place, so the file is among those
that the diff visits. The diff now takes the lock of each such file, and flushes at its end, before anything is offered.

The lock is taken by removing an xattr of no known namespace, through an `O_PATH` handle. That changes nothing, and unlike an open it breaks no lease. A read-only mount refuses
that too early, so there `SEEK_DATA` takes the extent lock instead. The `directory` driver can do the same for a site's btrfs snapshot.

Cost: two system calls for each changed `nodatacow` file, and a second flush. A stalled write holds up snapshots, and `status` says so after 10 s.

The script stalls the write on a leaf of checksums that isn't cached. Once the source kept its second place on that file system, its files brought the leaf into the cache, and the set-up failed 20 times of 20.
It now mounts with `nodatasum`. It held 4 times of 4, and ended in `BUG` 4 times of 4 with `passLock` disabled.
