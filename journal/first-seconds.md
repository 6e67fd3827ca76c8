# The first seconds of a burst

**Problem.** In [the full storm](storm.md) the first worker had the shared files only at second 7, and the slowest listings took 5 s. Three suspects were named: the steps before a fill, the listings, and the diff at the source.

All figures are from four cores of a busy shared machine. None of this has run on separate machines.

## The diff delays misses, and hardly the fill

We guessed that the fold takes the fill's cores once [its pause of 3 s](link-limits.md) is spent. On a source of one core, where the fill needs 10 s:

| The region crosses, s | |
|---|---|
| Alone | 10.5 |
| Beside a fold of 3M changes | 12.1, 10.7, 11.6 |
| The same, if the fold keeps a quarter of a long rush and not three quarters | 12.4, 11.3 |

A fill has hundreds of goroutines and a fold one for each core, so the fill wins anyway. The change gained nothing, and was dropped.

The harm is to single misses, which start no pause. Go watches the network only from an idle processor, or every 10 ms, and a woken goroutine then waits for a busy one's turn to end. A fold leaves none idle.
So the source now has **two processors more than cores**, and bulk work is sized by the cores (`goruntime.KeepSpare`). The kernel gives a core to a thread that wakes.

| `BenchmarkMissesBesideAFold`: two cores, a round trip of 60 ms | A miss alone | Beside the fold | The diff |
|---|---|---|---|
| Before | 64, 64 ms | 92, 92 ms | 19.1, 24.1 s |
| Spare processors | 64, 65 ms | **66, 65 ms** | 20.0, 18.5 s |

That serves every cold read during a fold, whoever plans the fills. The diff gives nothing up, so it can't starve. Not built: a fold on one core fewer, which costs each diff an eighth on eight cores;
and sleeps in the fold while jobs wait, which would slow its serial steps tenfold for as long as anyone reads cold files.

## From the first miss to the fill's first batch

A trace of five mounts on 5M files, in ms from the first miss: misses end at 78, 154 and 242. The region of 44,000 entries is measured by 279, listed by 400 and ordered by 481.

| Change | What it gains by itself |
|---|---|
| **Scouting.** When a miss is asked for, the view counts it and one more on a copy of its regions. It measures what they could earn, and lists what they would. That sends no contents | The first batch at 362, 392, 385, 474, 450 and 418 ms, for 410, 381, 392, 466, 584 and 577: two seeds, in turn. On average 55 ms, and at most a round trip |
| **A crowd's fill needs two cold misses**, not three. The price is the same | Nothing for five mounts, whose price takes three. From about eight on, a round trip, if the two lie in different packages. That is arithmetic |
| **Ordering** allocates once, and compares less | 53, 52 and 58 ms became 33, 32 and 41 (`BenchmarkOrderingAnEnvironment`) |
| **The policies' listings count as lookups.** A catalog node has [turns for those apart from walks](relayed-listings.md), so that a front doesn't queue behind its crowd. But a fill lists by `readDir`, so it took a walk's turn: up to 1 s for each of five calls, after which the reply is cut to 1,024 entries | Found by reading, and not timed: one node's turns don't fill here |

With 15 mounts on the four cores, which are then full, none of it shows: the first batch left after 1,060, 924 and 918 ms before, and 1,012, 691 and 1,313 with all four.
So the steps before a fill are about half a second of the seven. The rest is the fill itself and the front's pass.

## The slowest listings

The 5 s couldn't be reproduced here. Two causes were measured, and each could give most of it:

| Cause | Measured, with 20 mounts on 15M files | In the full storm, by arithmetic |
|---|---|---|
| **The worker's own cores.** Shares differ tenfold, and the largest are still being listed when their neighbours begin on the shared files | Shares of 55,000 entries took 1.1 to 3.1 s, and once over 4.4. Their calls for names took 0.1 to 0.3 s of that. Those of 5,400 took 0.4 to 0.8 s | The largest have 200,000 entries, and eight workers share four cores |
| **The catalog nodes' cold reads** | 1.7 µs for each distinct entry, in one profile | 27M entries take 46 CPU-s, or 1.9 s of all 24 cores. The diff's pull wants 9 to 12 CPU-s on each node, and up to three quarters of its cores. Walks take turns, so the largest ends last |

Workers on their own machines are mostly idle, and their last listing still took 3.9 s. So there it is probably the nodes, and the target of 2 s is at the limit of three such nodes. Mirrors divide those reads.
Nothing was changed for either. The burst's table now has "Listing a share" beside "A view's wait for listings", so the next storm will tell the two apart.
