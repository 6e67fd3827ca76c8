# Folds that slow as the history grows

## The problem

On one source, folds slowed from 4.7 to 11.7 s over 14 diffs of 3M changes. The target is 10 s from snapshot to applied, and [the manual's figures](first-release-figures.md#the-tree) are for a
catalog's first large diff.

This reproduces it at a fifth of the size, with the same 6% of the files changing:

```sh
CGO_ENABLED=0 go test ./internal/transfer -run - -bench Churn -benchtime 1x -v -files 10000000 -changes 600000 -history 100 -diffs 15
```

All runs had 14 cores of a shared machine, at a load of 19 to 100, and the benchmark's one seed. Wall times moved by up to 1.7 times between equal runs, so the figures are CPU-seconds.

## The cause

The source keeps a history, so that a restored destination can catch up by a diff. Its catalog had 90 bytes a name after 5 diffs and 155 after 15. A look-up loads a block from each of Pebble's levels, and the history fills more of
them. Looking up a renamed file's former name was the worst: the cursor went there and back, and loaded blocks both ways.

| Profile of five folds | Before: diffs 1 to 5 | 11 to 15 | After: 1 to 5 | 11 to 15 |
|---|---|---|---|---|
| Looking up names and former names | 7.7 | 13.6 | 5.8 | 8.5 |
| Looking up inodes' old names | 4.5 | 6.6 | 4.6 | 6.5 |
| Loading blocks, within those two | 5.6 | 11.7 | 4.1 | 7.2 |
| Writing tables, sorting and the driver | 5.9 | 6.4 | 6.0 | 6.3 |

## Options

| CPU-seconds a fold | Diffs 1 to 5 | 6 to 10 | 11 to 15 |
|---|---|---|---|
| Before | 4.5, 5.3, 4.7 | 5.7, 6.0, 5.3 | 6.8, 7.5, 6.4 |
| Gather 512 KiB of names, and read them and their former names in one rising pass (kept, 110914c) | 4.9, 4.9, 4.4 | 5.1, 6.1, 5.1 | 5.8, 6.6, 5.4 |
| A second cursor for former names; one run, with 4.5, 5.4 and 6.8 for the old code straight after it | 5.0 | 5.6 | 6.8 |

The first two rows ran in turn. The one pass saves 12 to 16% at the 11th to 15th diff, and nothing clear before that. So a fold grows by 18 to 35% where it grew by 38 to 50%. It wasn't run at 50M files, where the first
slowdown was steeper, so it isn't known whether a 14th diff there now meets the target.

Its first version kept every old value of a pass, which has no useful bound when files with long attributes are deleted. A pass now ends at 2 MiB, and the rest are looked up singly. That version also crashed on
changes to an empty catalog. Both cases have tests.

Elsewhere it costs nothing that three runs each of `bench tree:15M` can show, in turn and with new seeds:

| | Before | After |
|---|---|---|
| 1,000 changes, s | 0.28, 0.26, 0.26 | 0.29, 0.52, 0.27 |
| Resync, s | 0.73, 0.97, 0.69 | 0.78, 0.78, 0.99 |
| A first diff of 3M changes, s | 4.8, 6.0, 5.1 | 4.9, 5.6, 6.7 |
| Its CPU-seconds at the source | 20.4, 23.0, 20.9 | 18.7, 20.2, 22.0 |
| The source's peak memory, MiB | 1,650, 1,740, 2,208 | 1,766, 1,775, 1,765 |

## Where it ends

The history is [bounded by its size](catch-up.md#bounding-the-sources-history), so the growth should end once snapshots leave it. These are single runs at ab16511, with 5M files, 300,000 changes and a history of a fixed length. Both were ended by a time limit.

| CPU-seconds a fold | Diffs 1 to 5 | 11 to 15 | 16 to 20 | 21 to 25 | 26 to 30 | Reclaiming; compactions, a diff of the last five |
|---|---|---|---|---|---|---|
| 22 snapshots of history | 3.5 | 4.4 | 4.8 | 5.9 | 4.8 | 4.9; 19.1 |
| 11 | 3.7 | 4.0 | - | - | - | 3.2; 12.1 |

With a full history, the work between diffs is five times the fold's, and most of it is Pebble's compactions. They run in the background, but diffs that come back to back would share the cores with them.

Halving the history to 50 bytes an entry was dropped. It would halve how far a restored destination may lag before it needs the whole tree, for a gain that these runs don't establish.
