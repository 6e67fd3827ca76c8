# What a full cache keeps

## The problem

A data set 3% larger than the stores got no hits at all, since each pass evicted what it read next. Workers' disks would be the same, and are always full of earlier jobs' data.
Both caches give up room in segments of many blocks.

## Options

`go test ./internal/model/evict -bench Designs` prints this, for a model of 128 segments. Each cell is hits; writes, in percent of reads. Sizes are in multiples of the cache.
The loops and shuffles start on a cache that an ended job has filled, and count epochs two to four.

| | Oldest segment | Idlest | Random | Only ended jobs' | **Chosen** |
|---|---|---|---|---|---|
| Loop of 0.9 | 100; 0 | 100; 0 | 67; 32 | 100; 0 | 100; 0 |
| Loop of 1.03 | 0; 100 | 0; 100 | 60; 39 | 96; 0 | 96; 0 |
| Loop of 1.25 | 0; 100 | 0; 100 | 48; 51 | 79; 0 | 79; 0 |
| Loop of 2 | 0; 100 | 0; 100 | 18; 81 | 49; 0 | 49; 0 |
| Loop of 8 | 0; 100 | 0; 100 | 0; 99 | 12; 0 | 12; 0 |
| Shuffles of 1.25 | 64; 35 | 76; 23 | 52; 47 | 79; 0 | 77; 2 |
| Shuffles of 2 | 18; 81 | 43; 56 | 25; 74 | 49; 0 | 46; 3 |
| A new job for each shuffle of 2 | 18; 81 | 43; 56 | 27; 72 | 46; 3 | 45; 4 |
| A job moves on to another 0.5 | 100; 0 | 100; 0 | 91; 8 | 0; 0 | **65; 19** |
| A new job reads a twentieth of the old, and another 0.5 | 99; 0 | 99; 0 | 89; 10 | 20; 0 | **75; 16** |
| A known program, after a scan of 3 | 0; 100 | 0; 100 | 21; 78 | 0; 100 | 100; 0 |
| Uneven blocks (Zipf 1.05) of 10 | 76; 23 | 78; 21 | 76; 23 | 78; 0 | 80; 1 |
| 60 uneven jobs, four at a time | 29; 70 | 36; 63 | 31; 68 | 30; 7 | 38; 11 |

The chosen one adds three things to the fourth:

- It remembers what it turned away, and admits a block that comes back in half the time that the idlest segment has lain. That gives the rows in bold their 65 and 75, from 0 and 20.
- A read freshens a segment only in proportion, so that one popular block doesn't keep a GiB.
- A sixteenth of the cache keeps what a second job has read, which gives the program its 100.

## What it costs

The rows in bold. A job that changes its data in a full cache needs some epochs to settle, where the idlest-first policy needs one. A margin of four in place of two
raised the shuffles to 78 and 48, and cut those rows to 40 and 52, and the crowd to 36.

Going by returns alone, as LIRS does, wasn't built: a new job's first epoch would be turned away and its second written, so a job of three epochs would get hits only in its last.
Being told that a job has ended avoids that.

A wrong guess: we expected 45% for the crowd. No design came near that.

## At the stores

A store must write every block, and must let a light job in beside a scan, so it can't turn blocks away as a worker does. It samples its fetches instead. A job that fetches its own blocks again is looping,
and its new blocks go to segments that are evicted first, but for a 32nd of the disk. Second copies count as one job. So nothing changes until a loop has shown itself.

`go test ./internal/store/disk -run '^$' -bench Loops -benchtime 1x` gives the hits of epochs two to four, in percent. The first column is from a run whose data was half as large again on disk, through padding.

| Times the room | Oldest segment | **Passing segments** | The built program |
|---|---|---|---|
| Loop of 1.03 | 0 | 94 | |
| Loop of 1.25 | 0 | 77 | 75; 76 with two copies |
| Loop of 2 | 0 | 47 | 46 |
| Shuffles of 1.25; of 2 | 14; 5 | 77; 47 | |
| 300 slices of 1.25; of 2 | 0; 0 | 73; 44 | |
| A new job for each epoch of 1.25 | 12 | **29** | |
| Uneven blocks (Zipf 1.05) of 10 | 74 | 74 | |

Two cases miss 70%. A loop isn't seen across pins. And for a day [fair eviction](fair-eviction.md) spares about a fifth of the disk for an ended job, which leaves one loop 61% at 1.25 and 37% at 2.
[One budget](keep.md#one-budget) for all that the stores protect came later.
