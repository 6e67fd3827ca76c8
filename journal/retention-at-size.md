# Retention at size

Single runs on three cores of a machine at a load average of 170 to 290, with data in memory. CPU-seconds there swing by a factor of two with the load, so compare only neighbours in a row.

## Searching a diff

For 3M changes under some 300 subtrees, the search took 63 of the leader's 104 CPU-seconds, and the round had moved half of its 1.46M files after 305 s. Two thirds of the search were seeks in the catalog:
two for each renamed or deleted file, to see where it had gone, and one for each lost file, to find its subtrees.

| Search | CPU-seconds |
|---|---|
| In the order of names | 63 |
| Sorted by inode, 262,144 at a time | 54. The look at a moved file's new name was still random |
| Gains and losses of the diff sorted together, on disk | 35 |

A file that has moved is a gain of the same diff, so only a hard-linked one is looked up. If a file has more names than its link count says, it may be evacuated needlessly.
The whole round then took 226 s and 42 CPU-seconds of the leader, on a quieter machine. The two stores' 374 CPU-seconds set its pace. One job's start took 15 s as the shipping began, and we didn't find out why.

Many small diffs cost more: 271 pins on 90 snapshots, with 3.2M changes and 862,000 files, took 402 s and 154 CPU-seconds beside other work. That wasn't profiled.

## Ten times the pins

| Whole-tree pins | 30 | 300 | Ratio |
|---|---|---|---|
| The stores' CPU-seconds until the holds have gone | 3.6 | 57 | 16 |
| 25 s later | 5.4 | 66 | 12.3 |

The first row counts the stores' second look at each new claim only for the longer run. The rest is the index: 55% of a store's time is some ten looks into it for each block, and those cost more once it has outgrown its memtable.
No one of them is over a tenth. In the second look a store also asks itself, which could go; that wasn't measured.

## Which holds go

The source named its oldest holds until enough would be free, so one large file that came and went moved every older pin too. The drivers already say what ends with each hold and what it shares with the one before,
which bounds from below what any run of neighbours frees. The shortest run that is sure to be enough now goes first, if it has at most half as many holds. A smaller margin would let btrfs's sampled figures switch between two runs, and move both.
Quotas and `kept_for` still take the oldest.

## A lagging disk

A laggard now refuses evacuated blocks that it would have to write, and the next store takes them. If the others are too few, or would put both copies in one machine or rack, it is asked again and must.
That second call comes after the other store's, so a block still crosses once, and the flag that had a laggard fetch for its peers has gone.

## The soak

`BenchmarkRetention` in `lab/soak`: 100 snapshots of 300 changes on btrfs, a budget of four snapshots' changes, about 290 jobs, and a daemon killed, paused, slowed or cut off in every fourth round.
Two seeds passed: each round ended under the budget within 9 s, every job read all of its bytes after an `evict`, and the stores kept nothing at the end. It found no bug.

| Snapshots | 21–30 | 31–40 | 41–50 | 51–60 | 61–70 | 71–80 | 81–90 | 91–100 |
|---|---|---|---|---|---|---|---|---|
| A round's CPU-seconds: source | 0.43 | 0.49 | 0.47 | 0.49 | 0.59 | 0.60 | 0.61 | 0.61 |
| Three catalog nodes | 0.84 | 1.03 | 1.04 | 1.06 | 1.29 | 1.41 | 1.14 | 1.45 |
| Three stores | 0.78 | 1.02 | 1.00 | 1.71 | 1.28 | 1.32 | 0.97 | 1.28 |
| Label files | 4,391 | 5,718 | 7,366 | 7,907 | 8,879 | 9,646 | 10,231 | 11,044 |

That is the second seed, whose cost rose by a quarter to two fifths from the 40th snapshot on. Its stores left out their call to themselves in the second look. The first seed's figures fell threefold when the machine became quieter, and were level within each half.
Labels grow with a job's age, since each move adds a claim for each subtree, and one job in twenty never ends here.
A store asks about all of its claims every 5 s. Two days over the budget would make that some 50,000 claims, which we haven't run.

## An outage of 72 snapshots

3M files, and 20,000 changes a snapshot.

| Pins | Resync | CPU-seconds: source, catalog node | Sent |
|---|---|---|---|
| None | 8 s | 5.0, 6.6 | 38 MB |
| 271, on 90 held snapshots | 19 s | 7.9, 12.1 | 50 MB |
| 271, evacuated, and the source over its budget | 11 s | 12.5, 12.0 | 44 MB |

In the last case the source was under its budget again 99 s after the link came back, having moved 441,000 files.
