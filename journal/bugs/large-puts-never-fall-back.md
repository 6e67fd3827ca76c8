# Large puts never fall back

**Found by** the tester of the whole system under load. A proxy closed only the direct connections to a wiped store. The others stayed `copying`, with `can't restore second copies: EOF`. `TestEveryPromiseHoldsThroughFaults` had given the same report in unreleased work; that this was its cause isn't proved. It later failed much alike for [another](busy-disks-never-end-copying.md).

**Cause.** Each put of 2 MiB took a direct connection, and had no other way.

**Fix.** A put that finds that unavailable is repeated on the shared connection, which is then used for a minute.

**Tests.** `TestLargePutsDoWithoutDirectConnections`.

**Cost.** A store whose disk fails gets each large put twice.
