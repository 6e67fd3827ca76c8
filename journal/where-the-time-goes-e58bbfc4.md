# Where the burst's time goes, at e58bbfc4

## The questions for many machines

1. Where does the time of 1,500 mounts go, and what is the limit of those machines?
2. That rig puts eight workers on a machine, whose cores then hide the design's own path. What is that path when each worker has a machine, as at Halvern?
3. What do 30 similar environments and one popular file cost? Neither had run on such machines.

## The answers

**The full storm takes 2.4 to 2.6 times its limit, with the workers' cores full. On machines of their own, workers mostly wait, and take five to six times theirs.
With 30 similar environments the site collapses.** No answer was wrong in any run.

| Run, with look-ahead | Job p99, s | Median job | Limit |
|---|---|---|---|
| **Full storm**: 1,500 mounts, caches of 512 MiB; of 1 GiB | **38.8; 42.0** | 29.3; 29.9 | 16 |
| With a rack lost, the other jobs | 40.3 | 30.6 | |
| Similar | **No worker ready in 130 s** | | 20 |
| **Own machines**: 185 mounts | **37.1, 32.9, 32.0** | 21.9, 20.7, 19.2 | 6 |
| The same at ca881442, whose mounts have runners; just before the 32.0 | 21.7 | 13.5 | 6 |
| Mixed | 33.0 | 19.4 | |
| Similar, with 15 environments | 63.7 | 55.2 | 12 |
| Checkpoint | 33.5 | 33.2 | 8 |

## The limits

These are arithmetic, from plain TCP's rates on the same machines. A worker machine received 180 MB/s while it sent as much.

| Seconds | Full storm, on a link of 456 MB/s | Own machines, 279 MB/s | Halvern: 1,500 machines, 1,250 MB/s |
|---|---|---|---|
| Join, list, and the misses that earn a fill | 0.9 | 0.9 | 0.9 |
| The region crosses: 490 MB | 1.1 | 1.8 | 0.4 |
| The first worker of a machine takes its 219 MB, and reads them | 1.2 | 0.5, beside the fill | 0.5 |
| First reads: 3.9 MB for each worker | 12.7 | 2.6 | 4.6 |
| **In all** | **16** | **6** | **6.4** |

The 16 needs a machine's eight mounts to finish one after another, which its network does in 9.8 s. If they finish together, the limit is 24.5.
Similar has about 2.2 GB of distinct bytes, in place of 0.5. With the workers' older rate of 115 MB/s, its limits are 27 s and 12 to 15.

## The phases

Seconds from a worker's launch until half of the workers had finished the phase, 90% had, and the last had.

| Phase | Full storm (38.8) | Full storm (42.0) | Own machines (32.0) | Own machines, Similar |
|---|---|---|---|---|
| Joined | 0.5, 0.9, 1.3 | 0.8, 1.0, 1.6 | 0.3, 0.3, 0.7 | 0.3, 0.3, 0.5 |
| Listed | 2.8, 4.3, 6.2 | 2.2, 4.0, 5.9 | 1.1, 2.2, 4.2 | 1.2, 2.6, 12.7 |
| Shared files | 22.5, 27.6, 40.3 | 23.4, 27.8, 47.3 | 15.1, 19.6, 31.4 | 44.7, 56.1, 62.6 |
| Ready | 28.9, 36.0, 40.5 | 29.1, 38.7, 48.0 | 15.5, 19.8, 32.0 | 45.4, 56.6, 63.7 |
| **The long tail** | **4.5** | **9.3** | **12.2** | **7.1** |
| The first worker has the shared files | 7.4 | 8.4 | 7.1 | 24.4 |

| Single requests: typical; slowest 1% | Full storm (38.8) | Own machines (32.0) |
|---|---|---|
| Joining a pin | 0.55 s; 0.96 | 0.28 s; 0.64 |
| A shared file, as a worker's mean | 1.0 ms; 1.5 | 0.7 ms; 1.4 |
| A worker's slowest shared file | 0.9 s; 2.0 | 0.8 s; 1.8 |
| The first 4 MiB | 6.5 s; 13.4 | 0.3 s; 0.9 |

## Up to the 90%

Percent of the cores' time, from each machine's counters. Computing includes the network's tunnels, and the readers' checks. "Withheld" is what the host took.
Sending is given as a rate, since it overlaps the rest.

| | Computing | Withheld | Idle | Disk busy | MB/s sent by each |
|---|---|---|---|---|---|
| **Full storm (38.8)**, to second 36 | | | | | |
| Source | 40 | 16 | 44 | 2 | 173 of 456 |
| Catalog nodes | 28 | 2 | 69 | 1 | 8 |
| Stores | 39 | 6 | 55 | 3 | 24 |
| Workers | 51 | 7 | 42 | 0 | 42 of 180 |
| **Own machines (32.0)**, to second 20 | | | | | |
| Source | 58 | 4 | 37 | 2 | 156 of 279 |
| Catalog nodes | 26 | 12 | 61 | 3 | 7 |
| Stores | 43 | 5 | 52 | 3 | 34 |
| Workers | 24 | 6 | 71 | 0 | 5 of 180 |
| **Full storm, Similar**, all 130 s | | | | | |
| Source | 29 | 10 | 61 | 1 | 10 |
| Stores | 81 | 14 | 5 | 2 | 4 |
| Workers | 31 | 6 | 63 | 1 | 1 |

What the workers waited for, as shares of their time: the pin, listings, the shared files, and the link for a first read. In the full storm that was **2, 8, 69 and 21%**.
On their own machines it was **2, 6, 90 and 2%**.

| Second, in the 38.8 | What is full | The link, MB/s |
|---|---|---|
| 0 to 6 | The source's cores, with the diff and the fill; the catalog nodes', with listings | About 200, for three seconds |
| 7 to 22 | The workers' cores: 80% computing and 10% withheld. A mount costs 5.9 CPU-seconds | **Under 35 until second 18** |
| 22 to 39 | The link, with up to 745 workers waiting for their first read | 250 to 450 |

## Why the last were last

- **Full storm: they waited for others.** The last tenth spent 10.6 s in line for the link, against 6.5 for the median, and had no more to list. 44 of those 150 were on hosts that withheld over a fifth of their cycles.
  The very last worker's host withheld a third, and in the other run 57%.
- **Own machines: slower machines.** In the three runs, 11, 13 and 13 of the last 18 were on such hosts, and took 23 s for the shared files. Each of a job's 64,000 requests wakes a halted core, which is the likely
  way that a busy host hurts. With runners only 3 of the last 18 were on such hosts, and 90% had the files at 12.3 s.

## Method, and what to distrust

248 virtual machines on shared AMD EPYC hosts, with 896 cores: a source and three catalog nodes of 8, 56 stores of 2, and 188 workers of 4. The link had 60 ms and 10 Gb/s. The tree had 50M files, and the diff 3M entries. "Own machines" is the same with `--mounts 1 --workers 185`.
Each figure is one run of `farsnap lab burst machine`, and all were in one sitting of about 430 core-hours.

- Tunnels use the machines' own cores, so the network is slower than a real one. The slowest worker machine received only 11 to 43 MB/s.
- **The source's host changed during the sitting.** It gave 456 MB/s for the first full storm, and 145 when it was measured again after the 37.1. It withheld 28 to 46% of its cycles in the 37.1, the 32.9, Mixed and Checkpoint.
  The full Similar, the 21.7 and the 32.0 had another host, which gave 224 to 279 MB/s.
- With 37 jobs, p99 is the slowest of 185 machines.
- The report counts a store whose metrics time out as having had no calls. In the full Similar, 39 of 56 did.
- A machine that has no role in one run goes on to the next at once, and times out there. That cost one run.
