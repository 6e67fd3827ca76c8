# K20: a spent allowance loses the file's order

Traced by a tester of crowds. It takes only plain use, but 16 minutes of it, so it has no script:

```sh
farsnap lab soak --period 15s --seed 2408618565 --for 25m --faults ""
```

**Waits.** With only a profiler added, the longest read stepped from about 2 s to 8 to 16 s at minute 15.5, just as in [the first run](../soak.md). No byte of 380 GB was wrong.
All the jobs are one user's, and their `waited` reads take about 50 MB/s, where that user's allowance of 16 GiB refills at 32 MiB/s. Once it is spent, those blocks rank as
streams (`internal/source/link/queue.go:154`), as the manual says. But only blocks of class `ahead` are put in the file's order (`queue.go:158` and `:173`), so a
file's opening crosses in no order again, which was the second cause in `soak.md`. Two patched builds, one run each, bear that out:

| Build | The longest read |
|---|---|
| A user's allowance is 1 GiB | Steps to 9 to 16 s within the first minute |
| That, and both lines test `r.share()` against `shareStream`, not the class | 2.1 s at most, from second 15 to the end at two minutes |

The nearest promise is LINK6. The patch was put through no tests.

**The agent's memory** reached 688 MB, where 2.5 times its cache is 671 MB (OPS16). Heap profiles of one agent show no leak here. From minute 2 to 19 it gained 42 MB of listings,
whose part of the cache was still filling, 17 MB of packs, and 16 MB in `fusefs.Entries`. That may reach 70 MiB whatever `cache_size` is (`internal/worker/fusefs/entries.go:14`),
and the collector adds half to each. So the bound lacks a fixed part. For a real leak, see [ended jobs](ended-jobs-stay-in-memory.md).

**The fix** is that patch: all that ranks as a stream goes in the file's order. Test: `TestReadsBeyondTheAllowanceGoInTheFilesOrderToo`.

**The soak again**, with that seed for 30 minutes on a busy machine: 18,174 jobs checked 459 GB with no wrong byte, and the link was 99% full. The longest read took 4.9 s in the first 15 s, and under 3 s
from then on. The source, catalog nodes and stores were level from minute 5. The largest agent had 552 MB at minute 10, 604 at 19 and 651 at the end, which is within 2.5 times its cache but not yet level.
