# Where the burst's time goes in this release

## The questions for many machines

1. What are the full storm's p99, and that of workers with their own machines, beside e58bbfc4's, three runs each in turn?
2. Faults, Rack and Checkpoint have never run on separate machines with loaders and plans. Is every answer right, and what do they cost?
3. Does Similar gain from [fewer racers, and data that yields](starts-before-data.md)? One machine says yes, and the simulator no.

Similar then failed to end. A second sitting asks whether b2be9bfb does so too on such machines, and if not, which change is the cause.

## The answer

**The full storm is no faster than e58bbfc4's, and misses its target of 25 s. Workers with their own machines start in under half the time. Similar didn't end within 150 s.** No answer was wrong in any run.
The new program is 0f1f8f3a. Each pair ran in turn, the control first, with another draw of the jobs.

| Seconds | Program | Job p99 | Median job | The limit | CPU-s of a mount |
|---|---|---|---|---|---|
| **Full storm** | e58bbfc4 | 38.6, 48.8, 40.9 | 27.0, 29.2, 26.4 | 16.4, 16.6, 14.8 | 6.5, 6.7, 6.6 |
| | New | **41.9, 44.3, 47.4** | 26.1, 28.1, 28.3 | 16.1, 15.8, 20.2 | 6.5, 6.8, 6.7 |
| With Faults | New | 46.5 | 39.1 | 15.7 | 6.9 |
| With Rack | New | 49.2 | 25.4 | 15.4 | 6.0 |
| **Own machines** | e58bbfc4 | 37.3, 37.8, 34.0 | 20.9, 24.2, 22.1 | 4.6, 6.0, 4.2 | 10.4, 10.7, 10.4 |
| | New | **12.8, 23.1, 16.7** | 10.3, 10.6, 9.2 | 3.9, 4.2, 4.0 | 7.2, 7.5, 7.2 |
| Through `run` | New | 22.4 | 9.9 | 3.9 | 6.7 |
| With Checkpoint | New | 30.4 | 13.0 | 5.1 | 6.6 |
| With Similar | New | 57.6 | 36.5 | 6.7 | 11.7 |

The 15.8 is 0.9 s to join, list and earn a fill, 1.1 for the region, 1.0 for a machine's first worker, and 12.8 for 5.9 GB of first reads at 456 MB/s. It counts no CPU.
The variants have the third draw. With Faults the first worker was through only at second 17, and the median job 11 s later than without. That wasn't traced.

## The phases

Seconds from a worker's launch until half of the workers had finished the phase, 90% had, and the last had.

| Phase | Full storm (44.3) | Own machines (16.7) |
|---|---|---|
| Joined | 0.5, 1.2, 1.6 | 0.3, 0.4, 0.4 |
| Listed | 2.2, 3.7, 7.2 | 1.2, 3.1, 5.9 |
| Shared files | 23.8, 29.8, 49.9 | 7.8, 8.8, 16.1 |
| Ready | 24.6, 31.2, 50.6 | 8.7, 9.7, 16.6 |
| **The long tail** | **19.3** | **6.9** |
| The first worker has the shared files | 8.0 | 5.6 |

| Single requests: typical; slowest 1% | Full storm | Own machines |
|---|---|---|
| Joining a pin | 0.53 s; 1.4 | 0.30 s; 0.40 |
| Listing a share | 1.5 s; 4.4 | 0.85 s; 5.3 |
| A shared file | 23 µs; 14 ms | 23 µs; 2.9 ms |
| The first 4 MiB | 0.55 s; 6.8 | 0.56 s; 2.0 |

## Up to the 90%

| Percent of the cores' time | Computing | Withheld | Idle | Disk busy | MB/s sent by each |
|---|---|---|---|---|---|
| **Full storm**, to second 32 | | | | | |
| Source | 40 | 1 | 59 | 1 | 272 |
| Catalog nodes | 31 | 11 | 57 | 2 | 15 |
| Stores | 34 | 15 | 51 | 4 | 16 |
| Workers | 58 | 12 | 30 | 0 | 52 |
| **Own machines**, to second 10 | | | | | |
| Source | 72 | 3 | 24 | 3 | 176 |
| Catalog nodes | 25 | 22 | 53 | 3 | 9 |
| Stores | 33 | 6 | 61 | 3 | 19 |
| Workers | 28 | 6 | 66 | 0 | 19 |

The workers waited for the pin, listings, the shared files and a first read for **3, 7, 86 and 4%** of their time in the full storm, and **4, 15, 73 and 9%** on their own machines.

## Why the last were last

**Slower machines.** In the full storm, 89 of the last 150 were on slow hosts and 102 on full cores, against a fifth and a ninth of the others. Four of the five last lost 32 to 49% of their cycles.
After each plain run some worker machine could receive only 22 to 45 MB/s, and eight mounts take 1.8 GB. On own machines, 12 of the last 18 were on slow hosts.

## What stands in the way

1. **A mount costs as much CPU on full cores as it did.** Eight need 53 CPU-s and their tunnels more, so the median machine is full from second 7 to about 25, and a slow one twice as long. A first read then takes half a second, so this link wasn't the limit.
   25 s needs about half that CPU, which is [the floor](floor-of-a-mount.md). [No order of turns](the-first-through.md) changes the sum.
2. **On own machines the first worker is through at second 6**, and the median 2 s later. Until then the region crosses, beside a diff that fills the source's cores.

## Similar

Each row is one run of the full storm, cut off at 150 s. All but the first were in the second sitting. The trial is the new program with a trace, and with a switch for each of [its changes](starts-before-data.md).

| Program | Ready at second 100 | Not ready at 150 | Median job | The link, MB/s | Regions taken, GB | The catalog nodes' CPU-s |
|---|---|---|---|---|---|---|
| New | 998 | 283 | 88.3 | 401 | 390 | 1,940 |
| The trial, without those changes | 1,243 | 25 | 88.6 | 568 | 133 | 860 |
| With all | 974 | 100 | 84.3 | 388 | 215 | 1,850 |
| With all but that data yields | 1,006 | 162 | 89.4 | 427 | 89 | 740 |
| b2be9bfb | 925 | 95 | 77.3 | 390 | 152 | 750 |

We took the first row for a regression, since b2be9bfb's code had [ended after 104.5 s](where-the-time-goes-with-turns.md) on half the link, with another draw. **But b2be9bfb doesn't end here either.** The changes stay, for what they gain on one machine and for sparing warmed files.
Single runs can't show that they do no harm here, and the two with all of them have a fault of their own:

- **Where data doesn't yield,** look-ahead carries 10 to 13 GB, and some programs' plans wait for 100 s and more while their fronts read cold files one by one. Ready jobs take the rest of the link.
- **Where it yields,** look-ahead carries 3 GB, but streams take the freed link, and the catalog nodes' cores fill from second 90. Fronts then all but vanish, and up to 148 waiting views had each begun to take a region.
  That is work made by overload. We suspect the plans that wait for spare link time, since calls about plans nearly doubled, but have no profile.
- In all five the stores spent about 4,200 CPU-s, against 650 in the plain storm.

The next steps are a profile of a catalog node at second 120, one taker for a region also when no front answers, and a share of the link for jobs that have yet to start.

## On one machine

32 cores and 5M files, in turn, after a warm-up of each. cc46aab ran under its own lab, whose tree is alike but not equal. The host of the last pair was noisy, and withheld up to half of the cycles.

| Job p99, seconds | 5 mounts | 60 mounts |
|---|---|---|
| cc46aab | 18.8, 17.0, 18.0 | 35.2, 34.7, 38.9 |
| 0f1f8f3a | **4.4, 4.5, 4.9** | **13.9, 14.2, 16.9** |
| b2be9bfb | 4.7, 4.7, 5.6 | 16.4, 15.5, 16.8 |
| 4ad402d1 | 5.2, 4.7, 4.9 | 15.9, 15.0, 14.7 |
| e58bbfc4 | 15.0, 22.0, 19.7 | 24.6, 37.9, 24.0 |
| ba688298 | 9.6, 9.5, 6.6 | 36.4, 23.7, 22.7 |

## Method

The machines and the job are those of [an earlier table](where-the-time-goes-with-loaders.md#method). The control seeded the tree. The source was the fastest of four in a test of its network. The sittings cost 476 and 268 core-hours.
