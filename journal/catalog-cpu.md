# What a diff, a seed and a listing spend their CPU on

This follows [catalog-diffs.md](catalog-diffs.md). All figures are single runs on a shared 32-core machine whose load stood between 40 and 490. The same
binary's CPU time moved by a fifth from run to run, so small differences mean nothing. The benchmarks are in `internal/transfer`, built without cgo.

## The problem

A diff of 3M scattered changes to 50M files took 220 CPU-seconds from fold to three nodes. Half of that was Pebble loading blocks: the change touches
nearly every one, so each look-up pass reads a whole keyspace. The fold made three such passes and each node two. Under a third of a load was
decompression. The rest was the cache, allocation and the system call, much of which is paid by the block.

## Variants

`BenchmarkReplicate` with 10M files, 600,000 changes and one node, in CPU-seconds. A pull includes its sender. Verify is a plain scan, and so shows the noise.

| Variant | Load | Scan and fold | Seed | Fold, two diffs | Pull, two diffs | Verify | Disk, MB |
|---|---|---|---|---|---|---|---|
| Before: 8 KiB column blocks, Snappy | 208 | 26.2 | 31.2 | 12.8, 14.3 | 7.7, 9.1 | 8.2 | 609 |
| No compactions set off by reads, one index block a table | 186 | 25.0 | 26.6 | 10.4, 11.8 | 7.2, 7.6 | 7.5 | 609 |
| That with 32 KiB blocks | 223 | 23.1 | 27.6 | 9.7, 10.6 | 5.4, 6.0 | 6.5 | 575 |
| 64 KiB | 193 | 25.7 | 24.8 | 8.7, 9.8 | 4.9, 6.0 | 4.9 | 565 |
| 32 KiB, row blocks | 223 | 21.8 | 26.6 | 10.1, 11.3 | 6.3, 6.8 | 6.1 | 512 |
| 32 KiB, MinLZ | 223 | 22.7 | 27.8 | 9.3, 11.2 | 5.3, 6.7 | 6.0 | 574 |
| 32 KiB, uncompressed | 193 | 23.7 | 23.4 | 7.5, 8.2 | 4.6, 5.0 | 5.2 | 1,092 |
| No look-ups of `f` records, radix sort, seeks without a limit; 28 KiB | 335 | 23.5 | 25.6 | 9.2, 10.2 | 4.9, 4.7 | 6.0 | 578 |
| The same, 16 KiB | 369 | 21.8 | 25.8 | 8.8, 9.5 | 5.1, 4.8 | 5.6 | 594 |
| Seeks with a limit again, versions inherited while writing; 16 KiB (kept) | 331 | 24.0 | 30.5 | 9.2, 10.3 | 5.3, 5.8 | 7.2 | 594 |
| The same, 8 KiB | 486 | 22.3 | 29.9 | 10.4, 12.3 | 6.5, 7.1 | 8.5 | 609 |
| Before, rerun | 54 | 35.7 | 35.2 | 15.2, 17.5 | 9.7, 10.3 | 9.0 | 609 |
| Kept, run straight after it | 60 | 29.3 | 32.5 | 8.8, 10.4 | 7.4, 6.0 | 7.6 | 594 |

- **`f` records aren't looked up.** They are the inverse of the names, so the old names that a node reads anyway say how they must change. The node sums
  the digests of what must change and of what it was sent, and refuses the diff unless they agree. What it no longer notices during a diff is a stored `f`
  record that is wrong; `farsnap verify` reads those. The fold gets the same check, so a driver that misses a replaced file now causes a full scan.
- **Inheriting content versions** was a pass in inode order, in batches, that loaded blocks more than once. It now runs beside the writer, in name
  order: 1.1 s in the profile in place of 2.2. The writer's own look-ups rose from 1.4 to 2.3 s in that noisier run, so the gain is small at best. It needs no batches.
- **Blocks are 16 KiB.** Larger ones help a dense diff a little more, but cost listings and sparse diffs. No compression is the fastest, for 1.9 times the
  disk and page cache.
- **Seeking without a limit** lets Pebble step on from where it is. It saved about 0.2 µs a look-up, and would walk over every run of deleted keys.
- **The radix sort** took the first scan's sorting from 4.3 s to 2.5. The rest of a seed is spread evenly over Pebble's writer and iterator, three compressors and the columns.
- **The change log stays on every node.** It is about half of the 0.6 s that a node spends writing tables, and catch-up and reclaiming both read it.

Not built: starting the pull before the fold ends, which needs an offer without a digest; and reading tables past Pebble's cache, which needs our own merge
of its levels.

## End to end

`lab up --source synthetic:50M --changes 3000000,1000` with three catalog nodes, built with cgo, at a load of 330 to 460. Wall times under that load say little.

| Step | Seconds | CPU-seconds: source; each node | Peak memory so far, GiB: source; largest node |
|---|---|---|---|
| Scan, fold and seed | 127 | 177; 82, 69, 69 | 2.0; 1.3 |
| 3M changes | 40 | 48; 19, 17, 20 | 2.4; 2.1 |
| The next 40 s, in which the nodes reclaim | | 0.5; 38, 45, 39 | 2.4; 2.5 |
| 1,000 changes | 0.76 | 0.2; 0.4, 0.4, 0.4 | 2.4; 2.5 |

So the diff takes 103 CPU-seconds. The earlier 220 was from the benchmark, without cgo, which the table above has falling by about two fifths. Bulk work now uses up to 32 cores, not 16.

## Reclaiming

It now costs a node twice what applying does: it reads the versions of every changed key, in both keyspaces, and then compacts. The sweep runs in
parts on a third of the workers, which took two diffs at 10M files from 8.1 s to 2.4 s, and from 20 CPU-seconds to 17.

A wrong guess was that Pebble's compaction of dense deletions is waste. Turning it off (1d5f755) cut the work after two reclaims from 15 CPU-seconds to under 1, but only
put it off. `BenchmarkChurn`, at 4M files with 20 diffs of 6%, each reclaimed:

| Dense deletions | CPU-seconds | Bytes a name after 0, 5, 10, 15 and 20 diffs |
|---|---|---|
| Compacted (kept) | 355 | 58, 69, 71, 74, 75 |
| Left | 340 | 58, 76, 77, 81, 82 |

## Listings

`BenchmarkListings`: calls of 4,096 entries, in directories of 27 on average, with no page cached and 256 MiB for blocks. The sender runs in the same process.

| | 10M files, 32 cores, load 45 | 4M files, 4 cores, load 41 |
|---|---|---|
| CPU an entry, µs: the seed; under 1 diff of 6%; under 2 to 5 | 0.83; 1.3; 1.4 to 2.1 | 0.66; 0.79; 0.93 to 1.1 |
| A call at rest, ms: p50; p99 | 3.2 to 7.0; 9 to 15 | 2.7 to 4.6; 4 to 8 |
| A call during an apply | 8.7 to 13; 39 to 89 | 3.3 to 7.3; 17 to 32 |

The longest Measure, of 262,144 entries, takes 90 to 210 ms of CPU. At 5M files the seed cost 0.70, 0.58 and 0.63 µs an entry with blocks of 4, 8 and 16 KiB, and at
10M, 0.85 and 0.97 with 16 and 28 KiB. Three fifths of a listing is the seek to each directory, which loads a block from every level. At 1.3 µs, a burst that
lists 90M uncached entries needs 120 CPU-seconds, twice what three nodes spend on the diff.

## On real btrfs

One run on a loop image with direct I/O, one catalog node, 60 ms and 10 Gb/s. The subvolume had 30.0M files in 168,000 heavy-tailed directories and took 13 GB.
The first 4M files were sparse; of the rest, four in five were empty. The aim was 50M files and two diffs of 3M, but the shared machine had neither the disk nor the
time: it made 9,000 changes a second when they were clustered and 5,000 when scattered. Changes were 50% truncations, 20% creates, and 10% each of chmods, renames and deletions.

| Step | Load | Seconds | CPU-seconds: source; node | Peak memory so far, GiB: source; node |
|---|---|---|---|---|
| Scan after a remount, fold and seed (384 MB on the wire) | about 150 | 85 | 221; 49 | 2.0; 0.6 |
| 1,000 scattered changes, snapshot to applied | 190 | 1.9 | 2.2; 0.2 | 2.0; 0.6 |
| 2.54M clustered | 1,060 to 1,400 | 11.7 | 98; 13 | 2.1; 0.6 |
| 1.03M scattered, to one file in ten in 38% of the directories | 580 to 720 | 43 | 131; 9 | 2.5; 1.2 |

The source spends far more here than on a synthetic diff of that size. That points to the driver's searches in the kernel, but it wasn't profiled.

## The first scan's disk, and 800M files

The sort's spill stayed whole until the catalog was complete, so the scan peaked at 113 bytes an entry for a catalog of 60. Each merge now punches holes where it has read, except for the blocks that its neighbours read too.
Freeing only below the lowest unfinished part would lag by 32 parts of 128, and wasn't built. At 25M files, on five cores and ext4, in turn: 113 bytes in 18.3, 17.1 and 16.9 s before, and 64 bytes in 18.1, 17.1 and 17.0 s after.

`bench/large-tree.sh` with 800M synthetic files, once, on a quiet 32-core machine, with the source on its disk and one catalog node in memory:

| | Seconds | Disk, bytes a file: peak; after | Memory | On the link |
|---|---|---|---|---|
| Scan | 258 | 64; 60 | 2.4 GiB | |
| First copy | 153 | 91; 60, at the node | 1.0 GiB | 20.2 GB |
| Diff of 3M | 9.0 | 60; 60 | | 100 MB |

The scan took four times as long as 400M files had. The disk may be the limit, since it got about 90 GB, but the holes' cost on 32 cores wasn't measured apart.
A node keeps a transfer's segments until it commits, so that it can resume, and so peaks higher.
