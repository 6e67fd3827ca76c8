# Read-ahead for columns, rows and tensors

One column of 40 Parquet files moved 519 MB for 79. The target was twice the bytes read plus 32 MiB, and no slower. `bench format` runs pyarrow 25,
h5py 3.16, zarr 3.4, safetensors 0.8 and Python's tarfile on a mount, with shapes drawn from a seed.

## Where the bytes went

I recorded the reads that reached the view for seed 1, and replayed them through the policy alone. That gave the link's bytes within 3%.

- The rest of a file was the most: 300 of Parquet's 400 wasted MB. Two waits "earned" a file of 20 MB, and the budget began at 240 MiB.
- Windows of four times a run's length were lost at each run's end. Lengths were learned for each file, and a Parquet file has one run.
- Some can't be helped here. The kernel reads up to 2 MiB past a long read, and blocks are 256 KiB: 39 MB of Zarr chunks touched 99 MB.

## Designs

Link MB on seed 1. The first two columns of results are from a mount, the others from the replay.

| | Read | Limit | Before | A | B | C | Kept |
|---|---|---|---|---|---|---|---|
| parquet | 79 | 192 | 519 | 152 | 145 | 145 | 145 |
| parquet-large | 81 | 195 | 486 | 213 | 143 | 165 | 143 |
| hdf5-ranges | 37 | 108 | 107 | 89 | 67 | 69 | 67 |
| zarr-shards | 39 | 112 | 433 | 132 | 106 | 106 | 106 |
| tar-some | 51 | 136 | 339 | 175 | 127 | 142 | 127 |
| tensors-some | 54 | 141 | 243 | 134 | 83 | 89 | 63 |

- **A** (c88b177): lengths are learned across the view's files, from runs that came as far as this one. Unread blocks cost credit, which reads earn.
  Backward runs are followed. Credit alone wasn't enough: the policy can't tell the kernel's overshoot from the program's reads, and it earns too.
- **B** (41b346e): a part's window is half of its length.
- **C** (f0c00b7, removed): fast widening once a part is far longer than the earlier ones. It saved a stream from mid-file 0.15 s.
- **Kept** (171fcf2): B, and a memcpy's two first faults give its length (8bc92de). In the replay that took shuffled tensors from 8.6 to 7.7 s.

Wrong guesses: that likely parts needed no credit (random lengths broke the bound); that a footer couldn't pass for a memcpy's end (it did, until their
order counted); and that shared libraries could be told by name (a mount doesn't keep the names of open files).

## On new data

Before and after in turn, on a quiet 32-core machine, with three new seeds and no warm-up. The first eight rows ran side by side, as did the next two.

| | MB read | Link MB before | After | Seconds before | After |
|---|---|---|---|---|---|
| parquet | 72, 90, 115 | 426, 444, 512 | 117, 137, 159 | 10.6, 10.2, 7.0 | 6.0, 6.0, 6.2 |
| parquet-dataset | 72, 90, 115 | 455, 479, 534 | 141, 159, 180 | 3.4, 2.8, 2.8 | 1.8, 1.7, 1.8 |
| parquet-groups | 76, 88, 117 | 481, 503, 565 | 169, 199, 208 | 5.2, 5.0, 5.4 | 3.1, 3.1, 3.3 |
| hdf5-rows | 28, 19, 16 | 107, 100, 77 | 79, 71, 54 | 8.0, 8.4, 9.1 | 6.9, 7.5, 8.2 |
| zarr-shards | 36, 38, 39 | 316, 298, 329 | 52, 66, 73 | 4.1, 4.2, 6.2 | 2.6, 3.3, 5.3 |
| tar-some | 61, 105, 77 | 257, 450, 286 | 115, 186, 144 | 8.1, 7.5, 7.5 | **9.6, 9.5, 9.4** |
| tensors-some | 70, 104, 96 | 224, 383, 338 | 121, 159, 151 | 2.1, 2.5, 3.3 | 1.7, 2.6, 3.0 |
| tensors-shuffled | All | | | 6.3, 8.0, 13.9 | 7.4, 7.8, 11.6 |
| tensors-all | All | | | 1.7, 2.0, 5.1 | 1.8, 2.7, 3.3 |
| tar-all | All | | | 2.0, 1.6, 1.7 | 1.8, 1.8, 1.8 |
| The Checkpoint burst, 10 mounts, p99 | | | | 5.5, 3.7, 3.6 | 3.8, 3.8, 3.9 |

## Misses and costs

- Members of a tar file are 18 to 26% slower. The old overshoot happened to bring the headers that follow, each of which is now a round trip.
- HDF5 rows moved 74 MB for a limit of 73 on seed 771, and 71 for 71.5 above. On 771, whole blocks alone come to 64 MB.
- In the replay, a view's first stream from mid-file takes 0.3 s longer, one that follows a footer 0.4 s, and a checkpoint loaded in layer order 0.1 to 0.7 s.
  A cold scientific import without look-ahead takes 1.9 s longer, of 160, since libraries no longer come whole.
- The credit is for each view, so a job on five workers has five.

## Reads at random

Lone reads earn no credit, so a file that was read at random never came whole: in the simulator, all 400 blocks of a cold 100 MiB file in shuffled order
waited 363 times. The rest now needs no credit after 20 round trips, and one for each 5 MiB, if a quarter as many runs began below the read before them.
Waits for a fifth of the blocks do too, for readers side by side. The shuffled read waits 26 times, and 100 reads of 100 bytes wait 27.
With 24 round trips and 4 MiB they waited 33 and 31 times, since several waits pass while the rest arrives.

The cost is that such a reader moves the whole file, limited only by the link's budget. A column is spared because it is read upwards or at once.
The format rows stay clear of the rule: the small files have few parts, and 800 MB takes 152 round trips and 400 MB of spare budget.

## A second look at rows and tar members

I replayed 18 new traces from Linux 7.3 through the policy. For HDF5 and tar that gave the link's bytes within 0.3 MB.

**HDF5's roofline** on seed 771 is 63.7 MB of blocks that the kernel's reads touch, and 3.9 for the file's first 4 MiB. The limit is 73.2. Nine rows had each lost a block
to a fault in the policy: an earlier part that was a little shorter counted as an eighth longer, and so predicted more.

**Tar's roofline** on seed 1 is 115 round trips for headers, each of which is found from the one before, and one for each of nine members: 124, or 7.8 s.
The first release was faster only since it moved 35 to 50% of the file, with the headers in it.

| Link MB; round trips | HDF5, 771 | Tar, three seeds | Parquet | Large Parquet |
|---|---|---|---|---|
| Before | 73.9; 132 | 127, 201, 165; 133, 138, 132 | 151; 96 | 138; 35 |
| No rounding up to parts that are alike | 71.0; 132 | 126, 199, 165; 134, 144, 133 | 142; 114 | 130; 44 |
| The median part, not the one at a third | 73.9; 132 | 128, 210, 171; 131, 133, 131 | 159; 96 | 139; 30 |
| A short part's window is half of its length, not twice | 72.6; 134 | 127, 201, 165; 133, 138, 133 | 151; 96 | 138; 35 |
| It is up to 4 MiB, not 1 | 73.9; 132 | 127, 202, 166; 130, 135, 129 | 161; 96 | 144; 31 |
| The fault fixed | 71.6; 132 | 127, 201, 165; 133, 140, 132 | 144; 96 | 138; 35 |
| **That, and a window of its length up to 4 MiB** (1094fbe) | 70.5; 133 | 127, 202, 166; 131, 137, 130 | 150; 96 | 144; 34 |

The others were edits of one line, and weren't committed. Reading a member's length from its header would reach the roofline, 5% fewer trips, for a parser of one format in the view. It wasn't built.

Through a mount on Linux 7.3, seed 771 then moved 70.7 MB, and twelve new seeds of HDF5 rows moved 66 to 93% of their limits. Three of Parquet moved 81 to 86%.
One of three Zarr seeds moved 114 MB for a limit of 111, and one of three tar seeds 166 for 159.

On a quiet machine with Linux 6.18, three more seeds, with the five rows side by side:

| | MB read | Link MB, 0640bcf | 5b86b59 | Seconds, 0640bcf | 5b86b59 |
|---|---|---|---|---|---|
| parquet | 98, 116, 70 | 431, 516, 419 | 104, 172, 108 | 10.7, 12.1, 6.0 | 6.4, 6.5, 6.2 |
| hdf5-rows | 14, 16, 25 | 82, 75, 93 | 59, 53, 69 | 8.0, 9.5, 7.7 | 8.0, 8.7, 7.3 |
| zarr-shards | 39, 39, 36 | 318, 342, 297 | 67, 65, 52 | 4.9, 6.4, 3.3 | 4.5, 5.6, 3.0 |
| tar-some | 55, 106, 72 | 290, 384, 280 | 123, 195, 145 | 7.2, 7.1, 8.5 | **9.3, 9.9, 10.9** |
| tensors-some | 43, 126, 52 | 177, 330, 230 | 66, 184, 68 | 1.8, 2.8, 1.9 | 1.5, **4.0**, 1.8 |

So tar members stay slower, by 28 to 39%. The one slow run of tensors wasn't traced.

## The rules and budgets as built

The manual has the short form.

A job that reads parts of large files moves about twice what it reads, plus 32 MiB a view, or less. It needs no setting.

- A run that starts in the middle of a file, or after a read of the file's footer, is a part. A view fetches it in one round trip, as far as
  two in three of its earlier parts went. One that goes further gets a window of its length up to 4 MiB, then of half its length, and past 16 MiB widens as a stream does.
- Once three files in a row were left after their headers, a read at offset 0 is a part too, until one goes on for 4 MiB.
- The link carries whole blocks of 256 KiB, and the kernel reads up to 2 MiB past a long `read`. So many reads of under about 300 KB move more than twice their bytes.
- A library that reads its rows one at a time waits a round trip for each. If the job will come to most of a file, `warm` it.

### Budgets

| A view's prefetching takes at most | Of |
|---|---|
| Twice the bytes that it has read, plus 256 MiB | The link. Bytes count compressed, and only if nobody else had asked for them |
| The bytes that it has read, plus 24 MiB, in blocks that stay unread | Read-ahead and the rest of a file. A file's first 4 MiB and a part's first MiB may pass this, and look-ahead lifts it for files up to 64 MiB |
| The bytes that it has read, plus 16 MiB | The stores, for files that it doesn't open. Look-ahead lifts this |

So a loader that reads its own shard takes about twice that shard at most. A list's front prefetches for its followers, and
may also spend their allowances: the 256 MiB of up to 8 views, or half the 16 MiB of up to 64. A subtree whose last fill went
unread must be waited for 16 times as long before the next.
