# A repeated `keep` filled the catalog nodes' memory

Found by the tester of pins. Script: `e2e/bugs/keep/repeated-keep-fills-a-catalog-nodes-memory.sh`.

After 540 repeats of one long list, a node had 1.8 GB of memory and 3.4 GB of disk.

**The cause.** Unchanged paths were written again, and etcd bounds its log and history only by their numbers of entries.

**The fix.** Unchanged paths aren't written. For lists that do change, each 32 KiB of any transaction is followed by a tiny one, so the bounds on entries hold in bytes (`internal/meta/quorum/pad.go`). Lower bounds were rejected: in a burst of pins, a follower that lags for a moment would need the whole state again.

**The test.** `TestARepeatedRuleIsNotWrittenAgain`, `TestALargeChangeCountsAsManyEntries`.

**The cost.** A change of over 32 KiB takes one more round of consensus.
