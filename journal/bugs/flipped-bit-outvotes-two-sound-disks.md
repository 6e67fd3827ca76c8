# A database that had lost its last records founded the cluster

Found by a tester of the catalog nodes. Script: `e2e/bugs/catalog/flipped-bit-outvotes-two-sound-disks.sh`.

All catalog nodes stopped, and one bit flipped in a page's count of records on one of them. That node founded, the two sound disks were discarded, and an ended
name gave a newer tree. [old-disks](../old-disks.md) had met such flips and left them.

**The cause.** A gap in the history showed a lost record, but a lost end leaves no gap. The log still had those writes, and was replayed only from the index that
the database claimed. The same hole lay before the last compaction, where the history has gaps anyway.

**The fix.** `catchUp` (`internal/meta/quorum/saved.go`) finds the logged transaction that made the database's last revision, and replays from there. On a sound
database the entries up to the applied index then fail or change nothing, as they first did; on a shortened one they put the records back. If no entry matches, one
that would change anything proves damage. For older records the leader writes the sum of all values' checksums every 2,500 revisions (`sum.go`), which loading checks.

**Rejected.** Comparing sums among nodes with the same last entry: after an orderly stop the logs differ, and the longest is the one that counts. A marker written
by every transaction: nodes of the last release don't write it, so a rolling upgrade would look like damage.

**The tests.** `TestALostEndOfTheDatabaseIsMendedOrNoticed` cuts off every number of records. `TestARecordLostFromBeforeACompactionIsNoticed`.

**What is left.** A loss that reaches back beyond etcd's last snapshot goes unnoticed only if no later entry of the log applies. A damaged end of the *log* counts
as an older disk, as before.
