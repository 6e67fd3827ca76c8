# Where the burst's time goes, now that plans take turns

## The questions for many machines

1. What is the full storm's p99 beside e58bbfc4's, on one link? [The last sitting](where-the-time-goes-with-plans.md) had two different ones.
2. Similar's first 50 s passed with nobody ready. Do turns for large plans, and one front for a region, end that? One machine has neither 30 environments nor 56 small stores.

## The answer

**The full storm took 42.3 s, which is 1.3 times its limit. e58bbfc4 took 73.0 s, or 1.6 times its own.** They ran one after the other on the same machines, once each, but again the link differed:
the source's host withheld 28% of its cycles from the control, and 1% from the new program. So compare the ratios and the shared files, and not the two times. The target of 25 s is below both limits.

**With Similar the storm now ends, after 104.5 s.** That is 2.5 times the plain one, where the target is 1.25. No answer was wrong in any run, and no worker failed.

| Seconds, in the order of the runs | Program | Job p99 | Median job | First job | The link, MB/s | Limit | CPU-s of a mount |
|---|---|---|---|---|---|---|---|
| Full storm | e58bbfc4 | 73.0 | 53.4 | 27.2 | 149 | 44.7 | 7.6 |
| Full storm | 208c199c | **42.3** | 29.3 | 21.6 | 208 | 32.6 | 6.4 |
| With Similar | 208c199c | **104.5** | 66.7 | 41.2 | 187 | 44.1 | 11.3 |

The 32.6 is 0.9 s to join, list and earn a fill, 2.3 for the region, 1.2 for a machine's first worker, and 28.2 for 5.9 GB of first reads. Similar's region is 2.0 GB, or 10.7 s.
The link's rate is that of plain TCP after each run. During the plain run it carried about 240 MB/s, which would make the limit 29 s, and the p99 1.5 times that.

## The phases

Seconds from a worker's launch until half of the workers had finished the phase, 90% had, and the last had.

| Phase | e58bbfc4 | Full storm | With Similar |
|---|---|---|---|
| Joined | 0.8, 1.2, 1.5 | 0.6, 0.9, 1.6 | 0.6, 1.1, 1.9 |
| Listed | 3.8, 5.9, 8.4 | 2.4, 3.8, 7.1 | 5.6, 8.4, 26.3 |
| Shared files | 28.6, 32.4, 50.0 | 23.3, 27.2, 45.6 | 62.1, 92.3, 112.9 |
| Ready | 52.7, 68.2, 74.2 | 29.1, 38.3, 46.4 | 65.8, 92.9, 113.4 |
| **The long tail** | 5.9 | 8.2 | 20.5 |
| The first worker has the shared files | 15.2 | 15.5 | 28.4 |

| Single requests: typical; slowest 1% | e58bbfc4 | Full storm | With Similar |
|---|---|---|---|
| Joining a pin | 0.80 s; 1.3 | 0.56 s; 1.3 | 0.64 s; 1.1 |
| Listing a share | 2.9 s; 6.9 | 1.7 s; 4.5 | 4.9 s; 11 |
| A shared file | 256 µs; 16 ms | 23 µs; 14 ms | 27 µs; 131 ms |
| The first 4 MiB | 25 s; 40 | 5.3 s; 17 | 2.5 s; 12 |

## Up to the 90%

| Percent of the cores' time | Computing | Withheld | Idle | Disk busy | MB/s sent by each |
|---|---|---|---|---|---|
| **Full storm**, to second 40 | | | | | |
| Source | 40 | 1 | 59 | 1 | 160 |
| Catalog nodes | 32 | 1 | 67 | 2 | 12 |
| Stores | 34 | 2 | 64 | 2 | 11 |
| Workers | 52 | 4 | 44 | 0 | 42 |
| **With Similar**, to second 93 | | | | | |
| Source | 50 | 1 | 49 | 4 | 159 |
| Catalog nodes | 41 | 3 | 56 | 1 | 12 |
| Stores | 62 | 11 | 28 | 10 | 27 |
| Workers | 41 | 5 | 54 | 0 | 17 |

The workers waited for the pin, listings, the shared files and a first read for **2, 6, 68 and 23%** of their time, and for **1, 7, 87 and 5%** with Similar.

## Why the last were last

**In the plain storm they waited for the link.** The last tenth spent 14.4 s on a first read, and the others 4.1. The very last worker's host withheld 47% of its cycles.

**With Similar they waited for their environment**: 91 s on the shared files, against 54. Only 7 of the 150 were on full cores.

## What stands in the way

1. **The link idles from second 6 to 16, and is full from then to the end.** First reads begin only then, as in the last sitting.
   Each second by which the first reads begin sooner should be a second off the p99, as long as enough workers follow. [Turns that move up](wake-ups.md) didn't show that on one machine.
2. **The workers' cores are full from second 7 to 24**, at 6.4 CPU-s a mount. The [floor](floor-of-a-mount.md) is 3.1.
3. **With Similar the stores' cores are full from second 3 to 43.** They spent 2,950 CPU-s, against 390. Views took 92 GB of regions from them, and read a quarter of that.
4. **From then on the link is full, and only 5.9 of its 19 GB are first reads.** Look-ahead carried 6.0 GB where the environments are 2.0, and ready workers' streams and waited reads the rest.
   So ready jobs compete with the environments of those that wait.

## Method

The machines and the job are those of [an earlier table](where-the-time-goes-with-loaders.md#method). The control seeded the tree for both plain runs. The sitting cost 175 core-hours.
Own machines, Checkpoint, Faults and Rack weren't run.

## On one machine

32 quiet cores and 5M files, in turn, after a warm-up of each.

| Job p99, seconds | e58bbfc4 | 5581dba8 |
|---|---|---|
| 5 mounts | 10.7, 11.4, 10.4 | 4.7, 4.8, 4.9 |
| 60 mounts | 17.2, 17.9, 18.0 | 16.3, 16.1, 15.7 |
| There, CPU-s of a mount | 5.9, 6.0, 6.0 | 5.6, 5.6, 5.5 |
