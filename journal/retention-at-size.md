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
No one of them is over a tenth.

So each disk now remembers its last 131,072 answers, in 9 MB, and each write of the index updates those. A store also no longer asks itself in the second look. Seven shared cores, at a load average of 160 to 320:

| The stores' CPU-seconds until the holds have gone, and 25 s later | 30 pins | 300 pins | Ratio |
|---|---|---|---|
| b2be9bfb | 3.0, 2.8; 4.6 | 61.6, 46.1; 59.3 | 16 to 21; 13 |
| With the remembered answers | 2.7, 2.7, 2.6; 4.3 to 4.5 | 34.5, 44.7; 44.6, 51.3 | 13 to 17; 10 to 12 |
| And without the call to itself | 2.5, 2.5; 3.8, 4.1 | 32.9; 41.9 | 13; 11 |

The target of 12 is met only if both runs count their second look. The last change gains less than two runs of one build differ by, so only the profile speaks for it: it halves that look's seeks.
What still grows with the index is two seeks for a block's claims (15%), the first look for the block (10%) and compaction (6%). The longer run also idles for a minute.
A filter of labelled blocks would save those seeks, but one wrong bit would let eviction take an only copy, and it would fill up over days. It wasn't built.

With the remembered answers, the round of 3M changes under 293 subtrees took 158 s, 46 CPU-seconds of the leader and 334 of the stores.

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

We took that rise for the cost of the labels, but profiles of early and late rounds differ by under 3% in any one task: compaction, the search for dead files, and the look at all claims.
That look now parses its ranges without `Sscanf`, and a report no longer copies the claims. The rows had mixed two other things in: the machine's load, and whichever two or three faults fell into each.
Without faults, a round of b2be9bfb cost 2.36 CPU-seconds at the 40th snapshot and 2.24 at the 100th. The soak now counts rounds with a fault apart, and times a fixed sort beside them.

| Snapshots | 31–40 | 41–50 | 51–60 | 61–70 | 71–80 | 81–90 | 91–100 |
|---|---|---|---|---|---|---|---|
| CPU-seconds of a round without a fault | 1.82 | 1.81 | 3.06 | 2.07 | 2.00 | 1.93 | 2.22 |
| With one | 3.36 | 3.16 | 4.16 | 4.34 | 3.91 | 4.65 | 4.99 |
| The sort, in ms | 19.1 | 18.5 | 20.0 | 19.8 | 17.9 | 19.1 | 19.7 |
| Evacuated MB | 252 | 291 | 338 | 360 | 424 | 480 | 541 |

So calm rounds rise by 6 to 22% while the evacuated data doubles, and rounds with a fault by half. A store that starts reads and offers all that it keeps, which would explain the second, and the peak that each run with faults
has in the third column; neither was profiled. Its 1,285 jobs checked 7 GB.
In another seed, calm rounds cost 1.56, 1.92, 2.23, 2.04, 1.79, 2.16 and 1.96, and those with a fault rose from 3.9 to 5.4.

## An outage of 72 snapshots

3M files, and 20,000 changes a snapshot.

| Pins | Resync | CPU-seconds: source, catalog node | Sent |
|---|---|---|---|
| None | 8 s | 5.0, 6.6 | 38 MB |
| 271, on 90 held snapshots | 19 s | 7.9, 12.1 | 50 MB |
| 271, evacuated, and the source over its budget | 11 s | 12.5, 12.0 | 44 MB |
| 283, on 95 held snapshots, in a later run at 60 ms | 10 s | 5.9, 11.5 | 44 MB |

In the third case the source was under its budget again 99 s after the link came back, having moved 441,000 files.
