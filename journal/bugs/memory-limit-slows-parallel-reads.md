# The agent's memory limit slows many parallel reads

**Found by** a tester of the workers. Jobs on one worker read hydrated files of 12 MiB with `cat`, once as the agent is and once with `GOMEMLIMIT=off`. These are single runs on a busy machine:

| `cache_size` | `peer_listen` | Jobs × streams | Time, s | Agent's user time, s | Peak, MiB |
|---|---|---|---|---|---|
| 1 GiB | Yes | 8 × 64 | 6.6 and 6.6 | 15 and 11 | 1,845 and 2,709 |
| 1 GiB | No | 8 × 64 | 8.7 and 5.5 | 35 and 10 | 1,570 and 2,570 |
| 256 MiB | No | 4 × 16 | 8.6 and 4.9 | 34 and 14 | 431 and 742 |
| 256 MiB | No | 4 × 64 | 12.6 and 5.1 | 46 and 12 | 637 and 1,267 |
| 128 MiB | No | 4 × 16 | 14.0 and 6.0 | 61 and 17 | 343 and 746 |

**Promise.** None is broken but that of speed. Without the limit, the same loads pass the agent's bound on memory; at 4 × 64 they do even with it.

**Cause.** `memoryLimit`, at `internal/worker/agent/agent.go:53`, leaves room only for the cache and its garbage. Probably the buffers of reads under way take that room; no profile has been taken.

**Kept, as the cost of [the limit](k20-memory.md).** Room for those reads would be memory beyond the agent's bound, which is what the limit is for. A larger `cache_size` or `GOMEMLIMIT` buys the speed back.
d25255d has no limit, and is as fast and as large as with `GOMEMLIMIT=off`. The script that compared the two times is gone, since the difference is intended.
