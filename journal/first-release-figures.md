# The first release's figures

As its manual gave them. "Now" is 0640bcf or the earlier commit that a row names, and the targets are those of the time.
The commands are that release's too.

## On one machine

Both sites, the workers and the emulated link (10 Gb/s, 60 ms) shared one virtual machine: 32 AMD EPYC cores, 125 GB,
one ext4 disk, and Linux 6.18, or 7.3 from 68f0b30 on. Unless noted it ran nothing else, but its host had other tenants, and the same scan took from 5 to 17 s.
**A single figure is a single run**; a range gives all runs. Synthetic rows had a new seed each time. Answers were
checked, and none was wrong.

"Baseline" is commit cc46aab, and each section names the commit of "Now". A dash means not measured.

### Burst start

The 99th percentile of a job's time until ready, on 50M files with a diff of 3M. [The benchmark](../docs/internals/benchmark.md) describes
the job. Each row is `farsnap lab burst --files 50M` and its flags. "Now" is 2d6be9a, built without cgo as releases are, unless
the row names another commit.

| Workers | Flags | Target | Now | Baseline | The diff is applied after |
|---|---|---|---|---|---|
| 300 library clients, at b434618 | `--workers 300 --look-ahead` | 30 s | 37.8, 34.9 and 31.8 s, missed | 88.7, 74.0 and 79.5 s | 8.7 to 9.7 s; baseline 27 to 31 s |
| The same, two nodes killed at the peak | Add `--kill` | 10 s later | 38.6, 33.6 and 36.7 s, met | 84.6, 79.4 and 83.3 s | 9.1 to 9.2 s; baseline 32 to 33 s |
| The same, no diff | Add `--diff 0` | The diff costs 1.2 times | 33.6, 28.8 and 31.5 s, missed once | 76.6, 75.9 and 80.5 s | |
| The same, launched over 120 s, at e5846a4 | Add `--spread 120s` | | 10.1, 9.6 and 10.0 s; the median job 2.1 to 2.3 s | - | 5.1 to 5.3 s |
| 1,500 library clients | `--workers 1500 --look-ahead`, with `GOMEMLIMIT=5600MiB` | 150 s | 171, 151 and 148 s, missed twice | 582 s, with `--threads 16` | 7.8 to 8.9 s |
| 20 mounts, default settings, 32 threads | `--workers 20 --mounts 20 --threads 32` | 50 s | 43.5, 44.0 and 43.4 s, met | 55.0 s | 4.8 to 5.6 s |
| The same with one thread, at 7b6247e, alone on an **8-core** virtual machine | `--workers 20 --mounts 20 --store-capacity 3GB` | 1,320 s | 1,339.5 s, missed | 1,334.6 s | 10.2 s; baseline 76 s |

- The first three rows ran in turn with their baseline, in three rounds, each after filling the page cache, as [on separate machines](#on-separate-machines). Within a round, the kills added
  up to 4.9 s, and the diff cost 1.13, 1.21 and 1.01 times. The other baseline figures are from separate runs.
- Beside 300 clients, the diff's median is about 2.8 times its median [alone](#the-tree), so **the target of 2 is missed**. The two medians
  are from different machines of this kind.
- The two missed rows of library clients are short of CPU. The clients and their checks take 110 to 140 µs for each of 6 or
  30 million files.
- Another program used one core during two of the runs with 32 threads.
- With one thread, a round trip for each of the 20,000 files sets a floor of 1,200 s.
- Shared-set bytes sent, over distinct ones, were 1.00 in every run at 2d6be9a and b434618 (target 1.02, met). Look-ahead also fetches the half of
  the set that nobody reads.

### The tree

From three runs each of `bench tree:5M`, `tree:50M` and `tree:200M` at 2d6be9a, built without cgo as releases are. The first two had
three catalog nodes, and the last had one. The baseline ran in turn with 50M. Builds and tests used a few cores during the runs at 200M,
and during the first at 5M and at 50M.

| | Target | 5M files | 50M | 200M | Baseline, 50M |
|---|---|---|---|---|---|
| The source's one full scan | | 0.8 to 0.9 s | 4.9 to 5.9 s | 21 to 25 s | 7.6 to 8.9 s |
| After it, empty site to browsable | 20 s at 50M, and linear; met | 1.4 to 1.7 s | 8.5 to 9.8 s | 24 to 26 s | 11.0 to 12.2 s |
| Tree on the wire, an entry | 48 B; met | 26 B | 25 B | 25 B | 25 B |
| Snapshot to applied, 3M changes | 10 s; met | 2.8 to 3.0 s | 3.2 to 3.7 s | 4.0 to 4.2 s | 14 to 18 s |
| Its CPU-seconds: source; a node | | 32 to 34; 12 to 13 | 34 to 38; 15 to 18 | 62 to 64; 23 to 27 | 103 to 133; 49 to 70 |
| Snapshot to applied, 1,000 changes | 1 s; met | 0.27 to 0.28 s | 0.33 to 0.58 s | 0.38 to 0.40 s | 0.33 to 0.38 s |
| Resync after 72 snapshots of 2,000 changes | The same at 5M and 50M; missed by 0.1 s | 0.54 to 0.63 s | 0.69 to 0.78 s | 0.67 to 0.96 s | 2.7 to 3.1 s |
| Its bytes over one equal diff's | 1.1; met | 1.02 | 1.02 to 1.08 | 1.07 | 1.07 to 1.12 |
| Peak memory of the source | 4 GiB, met; flat, missed | 1.5 to 2.0 GiB | 2.0 to 2.5 GiB | 2.2 to 2.3 GiB | 2.7 to 2.9 GiB |
| Peak memory of a catalog node | 4 GiB, met; flat, missed | 0.9 GiB | 1.5 GiB | 1.7 to 1.8 GiB | 2.6 GiB |
| Peak memory of a store, after `warm` of the shared files | 4 GiB and flat; met | 0.26 GiB | 0.25 GiB | 0.25 GiB | - |
| A catalog's disk after the seed | | 0.33 to 0.34 GB | 3.0 GB | 11.9 to 12.0 GB | 3.0 to 3.1 GB |

- [Sizing](../docs/sizing.md) says what bounds the memory of the source and of a catalog node.
- The 3M rows are a catalog's first large diff. Folds slow as the source's history fills: before 110914c, 14 such diffs at 50M went from 4.7 to 11.7 s,
  which **misses the target**. Since then it has been measured only at 10M, where [the growth is 18 to 35%](fold-history.md).
- The host matters. On a busier one, 6f607d2 took 20 to 25 s for the seed at 50M, and 6.3 to 6.4 s for the diff.

#### On real btrfs

`bench -image FILE subvolume:50M` ships a subvolume of 50M empty files in 289,000 directories to one catalog node. The
first run makes the loop image, which takes 40 minutes or more and 39 GB, and later runs use it again. The source adopts the
image's snapshots one by one, and reads each from a cold cache. "Now" is 6b1c445, in turn with the baseline. Builds used up to four cores at times.

| | Target | Now | Baseline | The source's CPU-seconds, now |
|---|---|---|---|---|
| The source's one full scan | | 29, 61 and 34 s | 28, 40 and 33 s | 259 to 427, with the seed |
| After it, empty site to browsable | 20 s; met | 5.5 to 6.4 s | 5.9 to 7.0 s | |
| 1,000 changes | 1 s; met | 0.41 to 0.50 s | 0.75 to 0.90 s | 0.5 to 0.8 |
| 3M clustered changes | 15 s; met | 5.2 to 6.8 s | 6.1 to 7.2 s | 87 to 102 |
| 3M scattered changes | 60 s; met | 25, 39 and 27 s | 30, 40 and 35 s | 430 to 505 |
| 1,000 changes straight after those | 1 s; met | 0.71 to 0.76 s | 1.0 to 1.4 s | 6.1 to 7.1 |
| Peak memory: source; node | 4 GiB; met | 1.6 to 1.7; 0.9 to 1.0 GiB | 2.8 to 3.0; 2.1 GiB | |

Changes resize files or set modes. Where they are clustered, and in one directory in eight otherwise, four in ten create, rename or delete instead.
The baseline needs a `--follow` flag added to its `lab up`, and leaves a `.farsnap-live` in the image, which must be removed before the next run.

### Reading through a mount

The stores keep one copy, since they share a disk. The Python environment has 18,604 files of 683 MB. The first table is three runs at
759bbe0, in turn with the baseline, which has no `warm`. [Peers](#peers) has the cold import with default settings.

| | `bench` row | Target | Now | Baseline |
|---|---|---|---|---|
| Cold import, look-ahead (2.7 to 2.9 s on local disk) | `import:look-ahead` | Local disk and 2.5 s | 6.1 to 6.3 s, missed | 9.2 to 9.8 s |
| `warm` of the environment | `warm` | 1 s | 1.08 to 1.19 s, missed | - |
| Import after that | `warm` | | 5.0 to 5.4 s | - |
| Serial open, read, close; kernel warm (73,000 to 76,000 on local disk) | `serial` | 52,000 files/s | 58,000 to 71,000 | 60,000 to 64,000 |
| The same, only the agent warm (6,200 to 7,000 on a cold local disk) | `serial` | 10,000 | 5,100 to 6,300, missed | 2,000 to 2,100 |
| Cold `find` that stats 1M entries | `walk` | 117,000 entries/s | 48,000 to 50,000, missed | 33,000 to 35,000 |
| Cold `find` that needs only their names and types | `names` | | 120,000 to 128,000 | 38,000 to 41,000 |
| The agent's peak memory after statting 1M entries | `walk` | | 230 to 241 MiB | 237 to 241 MiB |
| The same after 10M, at 68f0b30, beside the baseline on a busy machine | `walk:10M` | 512 MiB | 400 to 426 MiB | 485 to 515 MiB |

A small file costs two requests to the agent, and a directory three. Each must wake the reader's sleeping virtual core, and that
limits the serial reads. The kernel's work on new inodes is about half of `find`'s time.
[The journal](fuse-requests.md) has the profiles.

The `streams` and `big` rows are three runs each at 2d6be9a. Builds used a few cores during three of those six. Their baseline ran three
times, minutes later. The `scattered` rows are three runs at 68f0b30, in turn with the baseline, on six cores of a busy machine.

| | `bench` row | Target | Now | Baseline |
|---|---|---|---|---|
| One cold small file with its lookups, p50 | `streams` | 65 ms | 72 to 73 ms, missed | 73 to 74 ms |
| Its read alone, p50 | `streams` | | 66.3 to 66.5 ms | 66.6 to 66.8 ms |
| With its lookups, p99 | `streams` | | 79 to 84 ms | 83 to 84 ms |
| The same beside eight streams, p99 | `streams` | 120 ms | 137 to 141 ms, missed | 144 to 154 ms |
| A large file's first 4 MiB beside them, p50 | `streams` | | 134 to 165 ms | 775 to 806 ms |
| Eight streams: bytes on the link | `streams` | 90% of its rate | 77 to 88%, missed | 78 to 86% |
| Their worst share, against its weight | `streams` | 10% off | 7.1 to 8.5%, met | 39 to 57% |
| One cold 8 GB file, incompressible | `big` | 90% of the link | 89, 93 and 92%, missed once | 92 to 94% |
| The same, text | `big` | 130% | 99 to 104%, missed | 53 to 57% |
| 3% of that file, in scattered MiBs: 239 MB | `scattered` | 985 MB on the link | 828 to 864 MB | 1,063 to 1,069 MB |
| 3% of a directory's files: 37 to 46 MB | `scattered` | 381 to 405 MB | 35 to 43 MB | 21 to 47 MB, for 22 to 50 read |
| The same with look-ahead: 39 to 52 MB | `scattered` | 387 to 423 MB | 345 to 378 MB | 297 to 368 MB, for 23 to 48 read |

These rows vary between sittings: in another, the incompressible file got 68 to 78% at 6d44e43, and the baseline 70 to 81%.
On a busy machine the three stores' one disk limited the streams. [The link alone](link-scheduler.md) does better on these rows. Each byte is
checked, on another thread than the reader's. The target for scattered reads is 3 times the bytes read, plus 256 MiB.

### Peers

rclone 1.73.3 reads from `rclone serve webdav` and SeaweedFS 4.09 from `rclone serve s3`, through the same kind of link,
without TLS. `bench/peers.go` has their flags. Each range is three runs at 432f690, on a machine that ran nothing else. The last
column compares medians, and above 1 farsnap is ahead.

| | `bench` row | farsnap | rclone | SeaweedFS | rsync 3.5.0 | `btrfs send` 6.2 | Against the best peer |
|---|---|---|---|---|---|---|---|
| Cold import, default settings | `import` | 161 s | 185 s | 167 s | | | 1.04 |
| Warm-up of the environment | `warm` | 1.07 to 1.24 s | Has none | 15.8 to 18.4 s | 4.7 to 4.8 s | | 4.1 |
| Import after that | `warm` | 3.8 to 4.5 s | - | 7.8 to 9.0 s | 1.8 s | | 0.42 |
| Serial reads, kernel warm, files/s | `serial` | 66,000 to 69,000 | - | 530 to 600 | 78,000 to 90,000 | | 0.76 |
| One cold 2 GB file, MB/s | `large` | 282, 695 and 732 | 486 to 545; with its cache on, 392 to 439 | 221 to 224 | | | 1.4 |
| Burst of 5 mounts with **100** shared files, default settings | `burst` | 6.7 to 6.9 s | 8.7 to 9.0 s | Can't show links | | | 1.3 |
| Seed of 201,000 empty entries on btrfs | `btrfs` | 1.05 to 1.12 s | | | 27.8 to 28.5 s | 17.0 to 17.5 s | 16 |
| Its bytes an entry | `btrfs` | 21 | | | - | 330 | 15 |
| 1,000 renames there | `btrfs` | 0.43 to 0.45 s | | | 14.9 to 15.2 s | 1.12 to 1.13 s | 2.6 |

- The nine cold imports ran at once, each with its own servers and link, since round trips bound them. Each system's three agree
  within 0.2 s. All other rows ran alone.
- The 282 MB/s was that machine's first run, and its cause isn't known. Five more runs on another gave 624 to 759.
- With default settings, all three mounts pay about a round trip for each cold file.
- rsync and `btrfs send` make real files, which farsnap doesn't. Each uses one connection, which carries at most 70 MB/s.
- SeaweedFS's copy of the environment has files in place of symbolic links, so it has more to warm.

## On separate machines

These were virtual machines on shared AMD EPYC hosts, with Linux 7.3 and 4 GiB a core. The source, the catalog nodes and the
workers had 8 cores, and the stores 2. The sites were 60 ms apart, under a cap of 10 Gb/s. Traffic went through tunnels that
use the machines' own cores, and speeds differ up to twice between machines. With `iperf3`, the source sent about 80 MB/s to any one
machine and 450 in all, and a store sent 200 to 530 MB/s to two workers.

### Burst start

[The method](../docs/internals/benchmark.md) is `lab burst work` with `--look-ahead`, on 50M files with a diff of 3M and a new
seed each run. Each machine had 16 kernel mounts, each with its own agent and the default cache. There were three catalog nodes. No answer was
wrong, and no worker failed but the baseline's. The target is 30 s at 1,500 mounts.

| Mounts | Stores | Variant | Job p99 | Before [relays](relays.md) | Baseline |
|---|---|---|---|---|---|
| 95 | 4 | | 28.9, 30.5 and 28.2 s | 35.1, 36.0 and 32.2 s | p50 55.5 s; one job wasn't ready after 125 s |
| 95 | 4 | Other machines | 34.8 and 31.6 s | - | - |
| 95 | 4 | Those, with empty page caches | 35.2 s | - | - |
| 400 | 16 | | 32.2, 33.2 and 32.6 s | 44.9 and 46.7 s | - |
| 400 | 16 | Caches of 512 MiB | 36.3 s | 45.8 s | - |
| 400 | 16 | A store and the first catalog node killed at 14 s | 36.1 s | - | - |
| 400 | 16 | [Neighbours](trails.md) | 34.9 s; the median job 27.1 s | - | - |
| **1,500** | **62** | Caches of 512 MiB | **Not run** | **74.8 s; the target is missed** | - |
| 1,500 | 62 | Those, and neighbours | Not run | 48.8 s | - |
| 1,500 | 62 | Those, and the two kills at 32 s, in a build that logs each wait | Not run | 77.8 s | - |

The first row ran 2d6be9a and the others 7b6247e, in turn with 551bbf0 where both have a figure. The 1,500 ran 6f8eeaf. The baseline is one run, on other
machines and with caches of 512 MiB. The kills cost 3.5 and 3.0 s (target 10), in single runs.

- These machines return free memory to their hosts, which makes each new page slow. So their page caches were first filled by
  reading an empty sparse file, except in the row that says otherwise.
- On slower links the target is 1.5 times the floor. At 400 mounts the stores need 21 s for the shared files at the 4.6 GB/s that they
  gave, and the link 5 s for those and the workers' first 4 MiB. With no overlap that allows 39 s, which is met. At 1,500 the same sum allows
  55 s, which only the run with neighbours met.
- In four runs some machines stopped streaming a few seconds before the last job was ready: the two on other machines, the third at 400, and the 74.8 s run.
- Two runs are left out, as their workers were started over 10 s late.
- The diff took 9.5 to 11.3 s during the bursts at 7b6247e; the baseline's took 66 s.

The journal has the profiles, [at 400](relays.md#what-limits-it-now) and [at 1,500](trails.md#the-full-storm).

### More stores

Three mounts for each store read the same hydrated 512 MiB of `big/random.bin` at once, with `dd`. Their checksums were compared
with each other. A rate is all bytes over the slowest reader's time, in three runs at 7b6247e.

| Stores | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| Warm reads, MB/s in all | 169, 324 and 329 | 503 to 577 | 894 to 1,044 | 1,633 to 1,662 | 2,651 to 3,215 |
| One cold reader before them, MB/s | 55 to 58 | 89 to 129 | 87 to 118 | 110 to 136 | 157 to 170 |

By the medians, 16 stores give 58% of linear, so **the target of 80% is missed**. From 4 stores to 16 it is 77%. A cold reader is held back by
[the network between the sites](link-limits.md).

Those runs read each stripe from its owner. Reading from [both holders](large-files.md) has run only on one machine, where each store's rate is capped:
48 library clients read one hydrated file from 16 stores. [The journal](large-files.md) has the method.

| `go test -run '^$' -bench MoreStores -benchtime 1x ./internal/reader/site` | Now, at 0b6b0a9 | From the owners, at a2b7895 | Baseline |
|---|---|---|---|
| Of linear, with the fastest store 2.3 times the slowest | 76 to 83%; median 79%, missed | 60 to 69% | 52 to 55% |
| With all alike | 74 to 79%, missed | 58 to 68% | - |
