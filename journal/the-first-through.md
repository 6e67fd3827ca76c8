# Why is nobody through before second 15?

## The question for many machines

In [the full storm](where-the-time-goes-with-turns.md) the link idles from second 6 to 16, and then 73 workers finish the shared files within half a second. So sharp an edge means that they all wait for one thing.
Is it the front, the feeds or the cores? One machine has no tunnels and no crowd of 128, so the quarter storm is asked, with a trace of every view. Its link is capped, so the p99 moves with the second at which that fills.

The trace showed that views which have cores wait for packs. A second sitting asked whether wider windows end that, also with a machine for each worker.

## The answer

**It is the cores, and no order of turns gains more than 2 s. A wider window gains about a second where each worker has its own machine.** No answer was wrong in these 28 bursts, which cost 136 core-hours.

We had suspected the front. But it was through 3 s after the region had landed, as on idle cores, while the first turns took 9 s and the median 15. A machine passes about 300 MB of files a second, whoever reads them,
and the first quarter of the turns get just over half of that. So the full storm's sharp edge is probably its first wave, which shares the packs' pace. That storm wasn't traced.

Times are seconds after the files began to flow. *The end* is when 5.9 GB of first reads would have crossed, by arithmetic from each view's time. Each row is one run.

| First sitting | 10% are through; half; 90% | The end at 240 MB/s; at 400 |
|---|---|---|
| As it was, twice | 8.8; 15.3; 22.2 and 8.9; 15.6; 22.2 | 31.4; 24.8 and 31.4; 24.7 |
| A gate that lets in one more turn every 0.7 s | 6.4; 15.0; 22.6 | 29.3; 28.3 |
| That gate, which an idle core opens | 7.3; 14.6; 22.0 | 29.7; 26.4 |
| Turns that move up, the late ones in `SCHED_IDLE`, on any core | 13.7; 17.4; 23.4 | 37.7; 27.9 |
| As it was, but on any core | 10.8; 17.3; 24.9 | 36.3; 35.9 |

**No gate was kept.** It gains 2 s on a slow link, loses as much on a fast one, and would delay workers that have their own machines. A loader's [one core](wake-ups.md), which had gained nothing on four local cores, seems to be worth 2 s here.

| Second sitting, the quarter storm | Job p99 | Half are through |
|---|---|---|
| As it was | 36.0, 30.7, 34.5 | 14.4, 13.0, 13.6 |
| 256 MiB for the first wave; for all | 32.9; 33.0 | 13.8; 13.3 |
| A window that waits widen | 35.7 | 14.1 |
| Turns that move up every 1.2 s, with four kinds of window | 29.4 to 31.8, and once 35.6 | 12.6 to 13.7 |

**The last row is a false gain, or may be.** The trial had raised a turn's lifetime from 20 s to 30 for all rows. So the others' slowest machines kept their loaders nice beside ready jobs, which the product doesn't. The medians are level, and turns stay as they are.

| 45 workers with their own machines | Half are through | Median job | A view's wait for packs |
|---|---|---|---|
| A window of 80 MiB | 2.8, 3.6 | 8.3, 8.6 | 1.4, 1.3 |
| That, with 16 packs at once from workers in place of 4 | 3.6 | 8.5 | 1.2 |
| 256 MiB; with those 16 | 2.7; 3.2 | 7.3; 10.0 | 0.5; 1.0 |
| **80 MiB, which waits widen to 256** | 2.9 | 8.3 | 0.8 |

The first sitting's hosts took 4.0 and 4.7 s with 80 MiB, of which up to 2.5 were waits. All followers went at one pace, the window over a pack's 0.45 s.

**The window that waits widen was kept.** These single runs can't tell it from a fixed 256 MiB. But it replaces two guesses, a wider window for the first wave and a bound on a crowd's bytes under way, and a view without cores takes no more than before.
The trial still had those two. It also widened a lone follower's window, which then wasted 134 MB on leaving its list and failed a test's bound of 100. So only a crowd of over eight does. [Its patch](the-first-through.patch) has all of these variants and the trace.

A tester who didn't write this reviewed its tests. **They are as strict for the new rule as the old ones were for theirs, but the rule is wider.** A view in a large crowd may now have 256 MiB and 64 packs under way, where it had 64 MiB and 32.
`TestACrowdHasFewerPacksUnderWay` checked only the bound that went. Each of six changes to the product failed a test: lifting the bound on packs, `maxWindow` or the cache's room, and widening
without a crowd, after a wait that was given up, or before the limit binds. No test bounds what a whole crowd has under way, and none did before.

## What stands in the way

Eight mounts need 54 CPU-s of a machine that has 3.2 cores to give, and the tunnels take a fifth of that. Followers idle while the region crosses, but all that they could do then is to look up twice the names that they need, which [preludes](overlap.md) did for under a second.
