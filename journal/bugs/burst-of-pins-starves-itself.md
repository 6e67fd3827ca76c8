# A burst of new pins starves itself on a slow catalog node

**Found by** CI, on an overloaded machine. In `TestOneUserCantTakeAllPins`, one of 200 callers was told for two minutes that the only catalog node had no majority.

**Cause.** Each new pin counted all pins, and its user's, for the limits. etcd counts by visiting every key under its index's read lock, which also holds up the applying of writes.
With 128 such transactions at once and thousands of pins, they passed their 1.8 s together. Their work was dropped, and the retries did it again.

**Fix.** One count runs at a time, at the newest revision, and serves every transaction that is under way (`internal/meta/quorum/count.go`). The limits are no looser, since that count is never older than the transaction's own.

| That test with `-race`, on one core of a busy machine, one run each | Took | Slowest pin |
|---|---|---|
| Before | 133 s | 16 s |
| After | Under 50 s | 1.8 s |

**Test.** `TestTransactionsThatAreUnderWayShareOneCount`. `TestOneUserCantTakeAllPins` is unchanged.
