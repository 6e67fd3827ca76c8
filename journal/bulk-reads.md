# Bulk work past the cache, and what grew with the tree

This follows [catalog-cpu.md](catalog-cpu.md). Everything is built without cgo, as releases are. Profiles are single runs of `BenchmarkReplicate` at 20M files
and 1.2M changes, on 18 cores of a shared machine. The `bench tree` figures are from a quiet machine, three runs a side, alternately.

## The problem

Without cgo, Pebble's cache allocates every block that it loads on the Go heap. That was 25 of the 43 GB that the benchmark allocated. A diff or a seed reads
nearly every block once, so it filled the cache with blocks that nobody wanted again, and the collector then doubled the heap. That is why memory
rose with the tree until the cache was full, and why machines with costly fresh memory did so badly.

| Option | Result |
|---|---|
| Build with cgo | Not tried: releases are static |
| Have the source send the digest of what a diff replaces, so that nodes look nothing up | Not built. A node's digest would no longer check its own stored entries |
| MinLZ in place of Snappy, again | No gain: 4.4 s against 4.1 to compress a seed |
| Read the tables through Pebble's external iterator, which reuses two buffers (kept) | Below |

| CPU-seconds | Fold, two diffs | Pull, two diffs | Sweep | Verify | All allocation |
|---|---|---|---|---|---|
| Before | 17.7, 18.8 | 11.6, 11.4 | 36.5 | 12.3 | 43 GB |
| After, with pooled table buffers and one snapshot's changes streamed | 13.5, 14.6 | 8.2, 8.7 | 28.2 | 9.7 | 13.6 GB |

Opening tables costs more than a few look-ups, so a cursor starts on the cache and changes over after eight moves in the same tables.

What is left of the fold's 13.5 s is spread out: loading blocks 2.6 (1.7 of it Snappy), seeking in them 1.6, writing tables 1.7, the two sorts 2.1,
the synthetic driver 1.4. Of a node's 5.8 s, loading is 1.2, seeking 1.1 and writing tables 1.7. A seed gained no CPU time: two fifths of a node's is Pebble's table
writer. Compaction after reclaiming two such diffs takes 50 to 60 s, as before, and is now the largest cost of all.

## Three ways in which it was wrong first

- The cached iterator saw the memtable and the direct one didn't, so a diff that changed over in the middle of a reclaimed log lost records.
  `TestPullsFollowTheModel` found it. Both now leave the memtable out.
- The external iterator numbers each table's keys by its place, but leaves the last table's range deletions their own numbers, so they hid newer
  keys. `TestBulkCursorShowsWhatWasFlushed` found it. An empty table now lies last. Pebble promises this iterator only for tables without sequence
  numbers, so that test must pass before Pebble is upgraded.
- Pebble lists an ingest's tables before iterators see them, and a sweep in that gap deleted the versions of the arriving snapshot. That was in 924b3b8
  as landed. `TestReadersRaceFoldAndReclaim` found it under load, and 8234ed5 mends it.

## Resync

The wrong guess was the redial, which takes 0.04 s. A transfer was divided where the tables of its changes begin, and those of 72 small snapshots all begin
near the first key. So a resync was a few segments, one after another, each with 50,000 look-ups on one goroutine. In a small tree those share
blocks, and in a large one each loads its own. Splits now come from the tree's tables as well.

| | 5M files | 50M | Bytes over one equal diff's, at 50M |
|---|---|---|---|
| Before | 2.5 to 3.3 s | 5.1 to 5.6 s | 1.11 to 1.12 |
| Splits from the tree | 0.9 to 1.5 s | 1.1 to 1.7 s | 1.19 to 1.20 |

The bytes rose because each small segment spelled out the 8-byte tags of 72 versions, as deltas. A tag is now sent once in a segment.

The time can't be quite the same. 144,000 changes touch nearly all blocks at 5M files and a different one each at 50M, so a node spends 2.0 to 2.8 CPU-seconds
at one size and 3.4 to 4.1 at the other. Only giving up the nodes' look-ups would remove that.

With that, a resync takes 0.65 to 0.67 s at 5M files and 0.82 to 0.85 s at 50M, for 1.02 to 1.08 times the bytes (on a quieter host than the table above).

A profile shows that limit. It is of two pulls of 144,000 changes to one node, in one run of `BenchmarkReplicate` at each size, on 14 shared cores at ab16511.

| CPU-seconds | Both pulls | The node's look-ups | Loading blocks | Writing tables |
|---|---|---|---|---|
| 5M files | 2.2 | 0.87 | 0.53 | 0.24 |
| 50M | 4.5 | 3.04 | 2.46 | 0.31 |

The look-ups are nearly all of the difference. They stop growing once each change has a block to itself, and a resync at 200M files takes about as long as at 50M.

Giving names three times the weight of `f` records in the splits gained nothing, and was dropped. At 15M files a resync took 0.75 to 0.93 s with it and 0.78 to 0.99 without,
in three runs each. That build also had the two changes [below](#why-it-still-isnt-flat).

## Memory

| Peak, GiB | Source at 5M; 50M | Node at 5M; 50M | A node's CPU-seconds for the seed at 50M |
|---|---|---|---|
| Before | 2.4 to 2.5; 2.6 to 2.7 | 1.3 to 1.7; 2.5 to 3.2 | 123 to 147 |
| Bulk reads, collecting at 40% growth in both (caedf6f) | 1.2 to 1.3; 1.7 | 0.5 to 0.7; 0.9 | 144 to 160 |

The source keeps that setting, which cost it nothing. A node's heap is now so small during a seed that it was collected all the time, so nodes have a limit
instead: their cache and 1.5 GiB. [The release's figures](first-release-figures.md#the-tree) are with that.

The first scan took 1.2 GB on a tiny tree because each of 16 sort buffers grew to its full size, and was cleared, after its first 256 KiB. They now grow by
sixteens and are touched only when filled: a source of 30,000 files peaks at 77 MiB.

A merge holds a block of every run, so 32 merges of the 3,000 runs of 800M files would have taken 1.6 GB. Merges are now limited to the memory that the
buffers had, which first binds near 250M files. The sort's index of blocks still grows, by a calculated 0.7 bytes a file.

### Why it still isn't flat

These are heap profiles at the largest live heap of `bench tree`, one run at each size, at ab16511 on 14 cores. The source's untouched ballast of 512 MiB is left out.

| MiB | 5M files | 30M |
|---|---|---|
| The source: resident peak | 1,227 | 1,636 |
| Its sort buffers | 666 | 125 |
| Its block cache | Under 6 | 563 |
| A node: resident peak | 556 | 729 |
| A node's live heap | 244 | 315 |
| Of that, decoded columns; growing buffers; receive buffers | 71; 53; 62 | 126; 85; 51 |

Nothing here is kept for each file. A small tree just doesn't fill what is bounded. Its source peaks with the sort buffers, and a larger one in a diff's fold, when look-ups have filled the cache.
A node's buffers grow to the largest segment that each has held. The collector's headroom comes on top. That fits the measured peaks, which rise far less from 50M files to 200M than from 5M to 50M.

Two more changes were tried, in turn, with `bench tree:30M` on 14 shared cores at a load of 35 to 58:

| Peak, MiB | Source | Node | The source's CPU-seconds for 3M changes |
|---|---|---|---|
| Before | 1,778, 1,685, 1,765 | 798, 921, 846 | 23.0, 26.5, 26.7 |
| The segments' compressors look back 512 KiB | 1,671, 1,673, 2,160 | 769, 819, 744 | 22.4, 24.4, 26.7 |
| That, and a cursor that was dense in its last windows skips the cache in the next (kept) | 1,623, 1,505, 1,538 | 746, 753, 734 | 23.7, 27.2, 21.9 |

The first alone is within the noise, and the second wasn't run alone. Together they cost nothing that these runs show: the seed is 25 bytes an entry, 1,000 changes take 0.28 s (0.28 to 0.45 before), and a resync
0.94 to 1.08 s (0.89 to 1.02 before). They lower the peaks and don't make them flat.

Not tried: a smaller cache at the source. Filling the buffers at the start would make the figures equal and help nobody.
