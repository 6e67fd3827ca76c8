# The kernel's entries lay outside the agent's cache (K20)

Traced by a tester of crowds, [in the soak](spent-allowance-loses-the-order.md): an agent with a cache of 256 MiB passed its bound, as `fusefs.Entries` could take 70 MiB
whatever `cache_size` was.

They now get an eighth of `cache_size`, up to 70 MiB, and the other caches get the rest. `TestEntriesKeepToASmallerSize` shows it.

## What still rose

Heap profiles of both agents, each minute of a 36-minute soak (`--period 15s --seed 2408618565 --faults ""`), show no leak. Two caches fill slowly. The listings reached their 56 MiB at about minute 20,
and the entries 30 of their 32 MiB by minute 35. Nothing else grew, and goroutines and threads were level.

But with those full, feeds in use and the collector's half on top, an agent reached 674 MB, where its bound is 671. Nothing made the collector keep to that. The agent now gives it a limit, as the nodes do (`memoryLimit`):
twice the cache, but at least 192 MiB beyond it, and half of it again for feeds. `GOMEMLIMIT` replaces that. Near the limit, collections cost more time. `TestTheCollectorsLimitIsWithinTheBound` checks the sum.

With the limit, that soak ran for 24 minutes without a wrong byte. The largest agent had 599 MB at minute 14 and 609 at the end, and never over 627, where it had had 656 by then. No longer run was made.
