# Figures of earlier releases

These left [the manual](../docs/performance.md), which has only current ones. Many of the workloads haven't been timed since.

The sites are 60 ms apart in every row. A list or a range gives all runs, and **a single figure is a single run**. Answers were
checked, and none was wrong. Times for a burst are the 99th percentile of a job's time until ready, with look-ahead on.
[The benchmark](../docs/internals/benchmark.md) describes the job.

The rows marked † are from about ca881442, as are those on Go clients and identical contents. The storms, and the other starts on one machine, are from commit 4637c53.
The checkpoint, the run without look-ahead and the other rows are from various commits up to d25255d. [What the fixes cost](#what-the-fixes-cost) was measured on one machine.

| | Measured | Target | |
|---|---|---|---|
| **Starting, on separate machines** | | | |
| The full storm: 1,500 mounts | 36.6, 36.5 and 39.6 s | 25 s | Missed |
| Its median job; its first | 28.9 to 30.9 s; 17.9 to 19.6 s | 17 s | Missed |
| Its listing step, p99 | 6.7 to 7.7 s | 3 s | Missed |
| The diff of 3M changes beside it | 10.9 to 11.6 s | Twice its 9.9 s beside five workers | Met |
| The full storm with faults, for jobs that lost no worker | 37.0 s | 3 s later | Met |
| The quarter storm: 376 mounts, 800 Mb/s† | 33.2, 31.9 and 30.3 s | | |
| Its median job† | 22.6 to 23.6 s | | |
| The same mounts map one file of 1 GB | 47.5 s | 1.3 times the network's 40 to 50 s | Met |
| The site's CPU for each of 10,000 Go clients (`crowd`, no mounts); for each of 1,500 | 242 ms; 238 ms | 1.3 times | Met |
| Those bursts, the larger bound by its link; joining the pin, p99 | 140 and 39 s; 14.5 and 6.1 s | | |
| **Starting, on one machine** | | | |
| 5 mounts† | 4.7 and 5.6 s | 4 s | Missed |
| Their second burst (Again), with `--other-reads 20000`† | 2.8 and 3.2 s | 1.5 s | Missed |
| 60 mounts† | 16.8, 16.0 and 15.8 s | 10 s | Missed |
| There, CPU of one agent and its reader† | 5.6 to 5.7 s | 3.5 s | Missed |
| The same mounts with many programs (Mixed) | 25.5, 25.1 and 26.9 s | 1.5 times the plain burst | Missed |
| A second burst, on the next snapshot (Again) | 14.5 and 13.9 s | The plain burst | Met |
| Launched over 120 s, beside streams (Spread) | 12.8 s | | |
| A real Python import, beyond its time on local disk: one mount; 20 | 3.2 to 3.4 s; 5.3 to 5.7 s | 2 s; 3 s | Missed |
| 20 mounts without look-ahead, on an overloaded machine | 2,101 s | The first release's 2,065 s beside it | 2% over |
| Bytes taken in for a shuffled 1/32 of a data set, default settings | 2.4 times the 18 MB read | Twice, plus 16 MiB | Met |
| Simulated, from 1,500 to 10,000 workers: time to have the shared files | 1.06 times | 1.3 times | Met |
| There, calls to a list's home node; a store's peers | 6.7 times; 1.7 times | No growth | Missed |
| **After the start, on one machine** | | | |
| The longest read of hydrated data, with a store dead or paused | 0.9 to 1.2 s | 2 s | Met |
| One cold stream: CPU of the source, stores and agent, for a GB | 8.0 to 8.3 s | 7 s | Missed |
| Of the source and stores, with a second copy | 9.9 and 10.1 s | | |
| One stream's share of the link: incompressible; text | 90 to 93%; 81 to 84% | 95%; 150% | Missed |
| Eight streams, with the stores on one disk | 90 to 92% | 95% | Missed |
| A small cold file beside them, p99 | 106, 111 and 93 ms | 100 ms | Missed twice |
| 300 streams for 30 minutes through small stores: link use; a read's p99 | 97%; 0.7 to 1.3 s | | |
| Their longest read in a minute without faults | 1.9 to 4.8 s; up to 20 s late in a run with shorter jobs | No growth | Missed once |
| A stream beside `warm` | 93% of its rate | 85% | Met |
| Link bytes for 70 to 116 MB of Parquet columns; 14 to 25 MB of HDF5 rows | 104 to 172 MB; 53 to 69 MB | Twice, plus 32 MiB | Met |
| Time to read a tenth of a tar file's members | 9.3 to 10.9 s | The first release's 7.1 to 8.5 s | Missed |
| Link bytes after 1 MB is appended to a hydrated 1 GB file; patched in it | 1.3 MB; 1.4 MB | 16 MB | Met |
| Link bytes for a copy of a hydrated data set: files of 10 KB; 100 KB; 200 MB | 0.76%; 0.08%; 0.03% | 2% | Met |
| For 30 environments that share 87% of their bytes | 4.95 times one | 5.5 | Met |
| Serial reads, with only the agent warm | 7,700, 10,500 and 10,800 files/s | 10,000 | Missed once |
| Cold `find -ls` | 82,000 to 95,000 entries/s | 70,000 | Met |
| **The tree, at 50M files\*** | | | |
| The source's one full scan: synthetic; btrfs | 4.9 to 5.9 s; 29 to 61 s | | |
| After it, empty site to browsable | 8.5 to 9.8 s; 5.5 to 6.4 s | 20 s | Met |
| Snapshot to applied: 1,000 changes | 0.33 to 0.58 s; 0.41 to 0.50 s | 1 s | Met |
| 3M changes: synthetic; scattered on btrfs | 3.2 to 3.7 s; 25 to 39 s | 10 s; 60 s | Met |
| Tree on the wire | 25 B an entry | 48 B | Met |
| Peak memory of the source; a catalog node | 2.5 GiB; 1.5 GiB | 4 GiB | Met |
| **Against the best peer\*** | | | |
| Cold import of a Python environment, default settings | 161 s | SeaweedFS 4.09: 167 s | |
| Warming that environment | 1.1 to 1.2 s | rsync 3.5.0: 4.7 to 4.8 s | |
| One cold 2 GB file | 282, 695 and 732 MB/s | rclone 1.73.3: 486 to 545 | |
| 1,000 renames on btrfs | 0.43 to 0.45 s | `btrfs send` 6.2: 1.1 s | |

\* Measured on the first release. [The journal](first-release-figures.md) has the method and more rows.
[Another entry](one-machine-starts.md) has the limits of the starts on one machine, and the first release's figures beside them.

## What the fixes cost

Three runs each of d25255d and c593eaaa, in turn after a warm-up, on one virtual machine of 32 AMD EPYC cores. No answer was wrong, and no worker failed.
[The journal](cost-of-the-fixes.md) has the commands and every run.

| | d25255d | c593eaaa |
|---|---|---|
| 30 mounts and 120 library clients, 50M files, look-ahead: p99 | 23.5 to 27.7 s | 24.1 to 25.7 s |
| Its median job; the diff of 3M changes beside it | 20.9 to 22.9 s; 7.5 to 8.9 s | 20.7 to 20.9 s; 9.1 to 9.7 s |
| 10 workers, 5,000 files, no look-ahead: p99 | 6.7 to 6.8 s | 6.9 to 7.0 s |
| There, empty site to browsable | 0.8 to 1.0 s | 1.2 to 1.3 s |
| `snapshot --wait` of 1,000 changes, median of 11 | 285 to 305 ms | 294 to 320 ms |
| `pin NAME`; `unpin NAME`, likewise | 50 to 57 ms; 45 to 51 ms | 68 ms; 59 to 63 ms |

## Method

**Separate machines** were virtual ones on shared AMD EPYC hosts, with Linux 7.3. The source and the three catalog nodes had 8 cores.
The full storm had 56 stores of 2 cores, and 188 worker machines of 4 cores with eight mounts each. Each mount had its own agent and a cache of 1 GiB.
The tree had 50M files. The runs on one set of hosts shared one tree and one diff, and each drew new files for its jobs.
[The benchmark](../docs/internals/benchmark.md#on-separate-machines) has the commands.

Traffic went through tunnels that use the machines' own cores, and a worker sent another 103 MB/s. The link was capped at 10 Gb/s, but its rate depended on the source's host.
Six hosts gave plain TCP 240 to 510 MB/s, and the full storm used the fastest, which carried about 400 MB/s during the runs. The first reads are 6.3 GB, so a slower link adds
to the time. [The journal](storm.md) has the timeline, the limits and the first release's times.

**One machine** had 32 AMD EPYC cores and one disk, for both sites, the workers and an emulated link of 10 Gb/s. The first table's bursts there are
`bench/variants.sh`, with 5M files and a new seed for each run. Most rows after the start are `bench`'s,
whose stores keep one copy. The streams are `big:1M` and `streams:1M`, on Linux 6.18. The 300 streams are `lab soak`, at 800 Mb/s on a busy machine.
