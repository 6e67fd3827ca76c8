# Making a diff's cost follow the change

All figures are single runs of `BenchmarkReplicate` (`internal/transfer`) on the synthetic tree, without cgo unless noted, with every catalog in one
process. The 32-core machine was shared and its load stood between 70 and 590, so CPU time is the figure to trust, and only roughly.

## The problem

The first version took 20 CPU-seconds to pull 586,000 changed records to three nodes of a 5M-file tree (with cgo). At 50M files and 3M changes it took
1,418, on a machine that was also out of memory. A change to 6% of the files touches nearly every 8 KiB block, so each step that looks up the changed keys
is a full pass over the tree. There were six: two in the fold, one in the sender, and one in each node.

## What was tried

10M files, 600,000 changes, one node. CPU-seconds for the first and second diff:

| Version | Fold | Pull |
|---|---|---|
| The log of changes holds values, so the sender looks up only keys written more than once | 24, 25 | 9, 18 |
| The block cache keeps its shards; smaller sort buffers | 16, 17 | 8, 9 |
| The fold doesn't look up the `f` records that it has just derived (kept) | 11, 14 | 7, 9 |
| The same with MinLZ in place of Snappy | 12, 14 | 8, 9 |

- Values in the log cost disk: a diff of 5.85M records added 346 MB in place of 272.
- The wrong guess was that decompression set the pace. The top of the profile was Pebble's cache eviction, at 13%. Below 16 MiB a core, Pebble makes 4 shards
  in place of 4 a core, and its clock hand then walks a long ring under the shard's lock. Asking for a larger cache and reserving the excess brought it to 3%.
- MinLZ saved 4% of the disk and no time, so Snappy stays.

The nodes still look up every record. That is what makes the digest a check of their own data and not of the diff alone.

## After the first round

[catalog-cpu.md](catalog-cpu.md) has the next round, and later figures.

50M files and three nodes, at a load of 35 to 60. The last row is from an earlier run, at about 90.

| Step | Fold: seconds (CPU) | Pull to three nodes: seconds (CPU) |
|---|---|---|
| Seed | 13.5 (127) | 16.3 (285) |
| 3M changes | 8.6 (77) | 9.2 (142) |
| 1,000 changes | 0.20 (0.8) | 0.23 (1.1) |

The 3M diff misses its 10 s. Its 220 CPU-seconds would be 7 s on 32 idle cores, but the fold uses at most 16 and ends before the pull starts.
Putting the content version into the `f` records would save the fold its lookups of renamed files. That has not been tried.

Bulk work first took half of the cores. On separate machines with 8 cores at the source and 4 on a node, that left both under half busy for the 80 s of a 3M
diff. A fold and a seed now take every core, up to 16, and a diff leaves a quarter to listings.

## Reclaiming

Moving a dropped snapshot's changes up to the next kept one would keep the log short, but with one old pin and a moving head it rewrites the whole
accumulated difference at every snapshot. So changes stay where they were written, and go with their versions. Dropping a snapshot sweeps the changes on
whichever side of it spans fewer snapshots. Dropping two snapshots of 3M changes each from the 50M tree took 44 s on one goroutine. After 2,000 small
snapshots under a moving pin, the database was 8 files.

## What the power-loss test found

`TestPowerLossAtEveryStep` clones the disk before each write, keeping none, half or all of what is unsynced. One clone had Pebble's marker file without the
manifest that it names, and wouldn't open: Pebble syncs the directory only after making both. The catalog now syncs it before any marker is made.
