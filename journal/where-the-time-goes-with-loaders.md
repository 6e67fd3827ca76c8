# Where the burst's time goes, with loaders

## The questions for many machines

On one machine the loader takes five mounts from 10.8 s to under 5, and sixty gain almost nothing. Neither is the main job.

1. What do the loader and one compression give the full storm, and workers with machines of their own? What is the bottleneck then?
2. Does the site still collapse under Similar? One machine starves the clients along with the stores, so it can't tell. **This wasn't run.** The first storm needed a control and a repeat, which took its time.

## The answer

**The full storm's p99 is worse, and its median about level. Workers with their own machines take about half as long.** No answer was wrong, and no worker failed.

| Seconds, in the order of the runs | Program | Job p99 | Median job | First job | Limit | CPU-s of a mount |
|---|---|---|---|---|---|---|
| Full storm | 8ce9a91c | **62.4** | 37.9 | 22.4 | 16.4 | 7.2 |
| Own machines | 8ce9a91c | **20.6** | 14.2 | 13.0 | 4.5 | 8.3 |
| Full storm | e58bbfc4 | 53.9 | 32.6 | 20.4 | 16.7 | 7.7 |
| Full storm | 8ce9a91c | **66.5** | 29.5 | 20.7 | 18.4 | 7.7 |
| Own machines | e58bbfc4 | 38.0 | 29.0 | 23.1 | 4.7 | 11.8 |

The hosts were busier than in [the first table](where-the-time-goes-e58bbfc4.md), where e58bbfc4 took 39 to 42 s. They withheld 13 to 19% of the workers' cycles, and over half on some machines.
In the first run the source's host withheld half of its cycles from second 24 to 54, and the link carried about 150 MB/s then. So the second is the one to compare.

The limits are counted as in that table, from plain TCP's rates after each run. The link gave 449, 394, 435, 387 and 366 MB/s, and a worker machine 155 to 188.
The 18.4 is 0.9 s to join, list and earn a fill, 1.3 for the region, 1.1 for a machine's first worker, and 15.1 for 5.9 GB of first reads.

## The phases

Seconds from a worker's launch until half of the workers had finished the phase, 90% had, and the last had.

| Phase | Full storm (66.5) | e58bbfc4 (53.9) | Own machines (20.6) | e58bbfc4 (38.0) |
|---|---|---|---|---|
| Joined | 0.8, 1.9, 2.8 | 1.1, 1.4, 1.9 | 0.4, 0.4, 0.6 | 0.7, 0.9, 1.1 |
| Listed | 3.0, 5.0, 29.1 | 2.5, 5.2, 13.8 | 1.2, 2.6, 7.6 | 1.7, 3.5, 8.2 |
| Shared files | 24.1, 32.1, 97.1 | 26.7, 34.9, 70.0 | 12.4, 13.4, 20.3 | 21.6, 29.3, 37.5 |
| Ready | 27.5, 34.5, 97.8 | 30.6, 37.6, 71.4 | 13.4, 14.3, 20.6 | 22.1, 29.9, 38.0 |
| **The long tail** | **63.3** | 33.8 | **6.3** | 8.1 |
| The first worker has the shared files | 17.1 | 15.2 | 7.0 | 10.2 |

| Single requests: typical; slowest 1% | Full storm (66.5) | e58bbfc4 (53.9) | Own machines (20.6) |
|---|---|---|---|
| Joining a pin | 0.77 s; 2.3 | 1.1 s; 1.7 | 0.36 s; 0.57 |
| Listing a share; of that, the view's wait for the site | 1.9 s; 6.9. 1.7 s; 4.4 | 1.4 s; 5.6. 1.3 s; 4.4 | 0.8 s; 5.5. 0.5 s; 2.4 |
| A shared file | 23 µs; 23 ms | 215 µs; 16 ms | 23 µs; 3.4 ms |
| The first 4 MiB | 1.8 s; 10.3 | 1.3 s; 9.9 | 0.6 s; 2.8 |

## Up to the 90%

| Percent of the cores' time | Computing | Withheld | Idle | Disk busy | MB/s sent by each |
|---|---|---|---|---|---|
| **Full storm (66.5)**, to second 35 | | | | | |
| Source | 36 | 4 | 59 | 2 | 189 |
| Catalog nodes | 33 | 22 | 45 | 2 | 14 |
| Stores | 38 | 14 | 48 | 3 | 30 |
| Workers | 57 | 13 | 30 | 0 | 52 |
| **Own machines (20.6)**, to second 15 | | | | | |
| Source | 54 | 4 | 42 | 1 | 135 |
| Catalog nodes | 26 | 5 | 68 | 3 | 9 |
| Stores | 44 | 13 | 43 | 3 | 49 |
| Workers | 25 | 14 | 61 | 0 | 8 |

The workers waited for the pin, listings, the shared files and a first read for **4, 8, 77 and 11%** of their time in the full storm, and **3, 9, 81 and 6%** on their own machines.

| Second, in the 66.5 | What is full | The link, MB/s |
|---|---|---|
| 0 to 6 | The source's cores, with the diff and the fill. The catalog nodes', with listings | 260 to 340, for two seconds |
| 7 to 24 | The workers' cores: 29% user, 49% system and 13% withheld. farsnap's daemons have 47% | **Under 70 until second 18** |
| 20 to 35 | The link, with up to 420 workers waiting for their first read | 250 to 410 |
| 35 to 98 | A few workers' machines | |

## Why the last were last

**Slower machines.** In the 66.5, 133 of the last 150 were on hosts that withheld much of their cycles, or had a slow network, and 139 on full cores. The five slowest machines lost 46 to 60%.
With 300 jobs, p99 is the fourth-last job, so it measures about those machines. The same one was last under both programs, after 98 s and 71.
On own machines, 13 of the last 18 were on such hosts.

## What stands in the way

1. **A mount costs as much CPU as before.** The loader moves lookups and copies out of the job's path, which pays where cores are idle. It doesn't remove them. In a profile of 20 mounts on one busy machine, a mount's
   lookups took 1.6 CPU-s, its pushes 0.6, TLS and checks 0.6, unpacking 0.45, page faults 0.3, the runtime 0.3 and the reader 1.2. Eight mounts on four cores then need 12 s or more.
2. **The tail is worse, and the cause isn't shown.** A follower takes a sixth more bytes without joints: 2.1 GB for a machine against 1.8. The tunnels charge those to the workers' cores, and slow hosts have the slowest networks.
   That makes [deleting joints](compress-once.md) the first suspect. One control can't rule out chance.
3. **The link still idles until second 18.** A machine's eight mounts finish together, so turns don't get the first through early. The limit for that shape is about 25 s.
4. **The slowest listings wait for the site,** 4.4 of 6.9 s, while the catalog nodes' cores are full.
5. **On own machines, the shared files take from second 7 to 13** on idle workers. The stores are then about 60% busy and send 5 GB/s. Workers pass on only 40% of what they get, against 90% in the full storm.
6. **A slow start makes more fronts.** Views asked for 17 GB of a region of 1.4 in the first run.

## Method

The machines and the job are those of the first table, with `farsnap lab burst machine`, seed 7, caches of 1 GiB and look-ahead. The new program drove all five runs, in one sitting of 247 core-hours.
The source's host was the second fastest of three in a test of its cores, and turned slow anyway.
