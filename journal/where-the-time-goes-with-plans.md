# Where the burst's time goes, with plans

## The questions for many machines

1. Do joints, fewer seats at the stores and the loader's turns mend the full storm's tail? None of them acts on a crowd that fits on one machine.
2. Does the full storm with Similar end at all, and how long after the plain one? One machine starves the clients along with the stores.
3. With a machine for each worker, do the shared files and a popular file still load the stores?

## The answer

**The full storm took 92.4 s against e58bbfc4's 58.0, in one run each, but the two didn't have the same link.** The source's host withheld 43% of its cycles in the new program's run, and 5% in the control's.
So the p99 says nothing about the change, for better or worse. The phases that don't use the link were faster. No answer was wrong, and no worker failed.

| Seconds, in the order of the runs | Program | Job p99 | Median job | First job | The link, MB/s | Limit | CPU-s of a mount |
|---|---|---|---|---|---|---|---|
| Full storm | ed84e79b | **92.4** | 38.7 | 21.7 | 137 | 49.1 | 7.8 |
| Own machines | ed84e79b | **15.8** | 13.4 | 11.7 | 236 | 6.5 | 8.9 |
| Full storm | e58bbfc4 | 58.0 | 37.7 | 26.8 | 247 | 28.1 | 8.0 |
| Full storm with Similar | ed84e79b | Over 125 | | | | | |

The link's rate is that of plain TCP after each run. The 49.1 is 0.9 s to join, list and earn a fill, 3.6 for the region, 1.9 for a machine's first worker, and 42.8 for 5.9 GB of first reads.
During that run the link was slower still: it carried 20 to 195 MB/s from second 15 on, with hundreds of workers waiting for it.

**Similar no longer collapses, but misses its target by far.** The first workers were ready at second 57, half at 87, and 1,459 of 1,500 at 125. The run then met its limit of 130 s, and was ended before it wrote its table,
so its answers weren't summed up and its link wasn't measured. On e58bbfc4 no worker had been ready after 130 s, on other hosts.

## The phases

Seconds from a worker's launch until half of the workers had finished the phase, 90% had, and the last had.

| Phase | Full storm | e58bbfc4 | Own machines |
|---|---|---|---|
| Joined | 0.6, 1.3, 2.2 | 0.7, 2.4, 3.4 | 0.4, 0.8, 0.8 |
| Listed | 3.0, 5.2, 12.5 | 3.8, 16.4, 25.8 | 1.6, 3.3, 7.5 |
| Shared files | 25.2, 32.7, 51.9 | 30.9, 39.0, 63.9 | 10.2, 11.6, 14.4 |
| Ready | 37.1, 83.5, 93.8 | 34.9, 44.5, 64.2 | 12.7, 14.9, 15.8 |
| **The long tail** | 10.3 | 19.7 | 0.9 |
| The first worker has the shared files | 8.9 | 14.5 | 6.8 |

One catalog node lost 46% of its cycles in the control's run, which slowed its listings.

| Single requests: typical; slowest 1% | Full storm | e58bbfc4 | Own machines |
|---|---|---|---|
| Joining a pin | 0.64 s; 1.6 | 0.66 s; 3.0 | 0.39 s; 0.79 |
| Listing a share | 2.2 s; 6.1 | 2.2 s; 21 | 1.1 s; 5.6 |
| A shared file | 23 µs; 16 ms | 215 µs; 16 ms | 23 µs; 4.1 ms |
| The first 4 MiB | 14 s; 59 | 1.6 s; 12 | 1.9 s; 5.2 |

## Up to the 90%

| Percent of the cores' time | Computing | Withheld | Idle | Disk busy | MB/s sent by each |
|---|---|---|---|---|---|
| **Full storm**, to second 85 | | | | | |
| Source | 24 | 43 | 32 | 3 | 85 |
| Catalog nodes | 22 | 16 | 62 | 1 | 6 |
| Stores | 29 | 13 | 58 | 2 | 5 |
| Workers | 33 | 16 | 51 | 0 | 19 |
| **Own machines**, to second 15 | | | | | |
| Source | 57 | 17 | 26 | 2 | 105 |
| Catalog nodes | 28 | 17 | 54 | 3 | 8 |
| Stores | 33 | 12 | 55 | 3 | 12 |
| Workers | 27 | 14 | 59 | 0 | 13 |

The workers waited for the pin, listings, the shared files and a first read for **2, 5, 49 and 44%** of their time in the full storm, and **4, 11, 67 and 18%** on their own machines.

## Why the last were last

**They waited for the link.** The last tenth spent 57 s on a first read, and the others 11. None of them was on full cores. On own machines it was 4.7 s against 1.6.

## What changed, by counts that hosts don't affect

| | e58bbfc4 | Now |
|---|---|---|
| Region that views took from the stores | 14 GB | 9.6 GB |
| Sent by the stores, for each worker | 44 MB | 19 MB |
| The same on own machines, where 8ce9a91c had 272 MB | | 93 MB |
| Taken in by agents | 353 GB | 341 GB |

Turns now work: first reads began at second 15, when 1,400 workers were still on the shared files. On own machines 90% had the shared files 1.3 s after the median worker, and workers passed on about 88% of what they got.

## What stands in the way

1. **The workers' cores are full from second 8 to 25.** A mount costs 7.8 CPU-s there, and [its floor](floor-of-a-mount.md) is 3.1 on a quiet host.
2. **5.9 GB of first reads** need 13 s at 450 MB/s. They can't begin before the first turn ends.
3. **The first worker has the shared files at second 7 or 9.** The region crosses in seconds 3 to 5, at the link's rate, and nothing crosses before second 2.
4. **Similar's first 50 s are unexplained.** All 1,500 workers were on the shared files, and had read under 1.5% of them at second 25. By arithmetic the source needs [15 s of its cores](copies-in-batches.md) for the copies.
5. **These hosts can't show 25 s.** Both limits were above it.

## Method, and what went wrong

The machines and the job are those of [the last table](where-the-time-goes-with-loaders.md#method). The sitting cost 299 core-hours, of which 120 went before the first run.

- The source was tested for 2 s, beside two spares, and turned slow later. The run should have been repeated on a spare at once. Four runs in one command left no moment to look.
- Three seeds of 50M files filled the source's disk of 32 GiB, so the repeat failed in its set-up. Remove a seed before making a third.
- Checkpoint, Faults and Rack weren't run.
