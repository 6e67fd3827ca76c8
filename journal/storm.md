# The full storm

## The problem

1,500 mounts should be ready in 25 s, and at the least 1.5 times sooner than with 0640bcf. **Both are missed: 36.6 s against
51.9 s is 1.42 times**, and the worst run 1.31. The median job gained 1.74 times. Against 0640bcf's defaults, p99 gained 2.0 times and the median 2.5.

## The latest runs

248 machines, in this order, with one tree and diff, and a new draw of the jobs' files for each run. No answer was wrong. Each control ran once, so the ratios are rough.
The source's host was the fastest of six, which gave plain TCP 238 to 509 MB/s, and both programs had it. With all 56 stores it gave 324 MB/s in one test, and about 400 in the runs.

| Program | p99 | Median | First job | Listing p99 | Diff | An agent and reader, CPU-s | All stores, CPU-s |
|---|---|---|---|---|---|---|---|
| 4637c53 | 36.6 | 28.9 | 17.9 | 7.5 | 11.6 | 5.94 | 789 |
| 0640bcf, with `peer_listen` | 51.9 | 50.7 | 41.0 | 15.1 | 13.7 | 9.54 | 1,590 |
| 4637c53 | 36.5 | 29.1 | 19.6 | 7.7 | 11.2 | 6.04 | 825 |
| 0640bcf, without | 74.8 | 71.8 | 64.5 | 8.3 | 13.7 | 9.51 | 1,911 |
| 4637c53 | 39.6 | 30.9 | 18.4 | 6.7 | 10.9 | 6.14 | 916 |
| 4637c53, Faults (46 workers lost) | 37.0 | 29.8 | 19.8 | 7.3 | 10.5 | 5.95 | 840 |

Beside only five workers without look-ahead, the diff took 9.9 s. The control was 6 s faster than in the sitting below, so about half of the 11 s since then is the hosts'.
The rest is the link's rule for light loss and a cheaper follower (`follower-cpu.md`), which the storm didn't measure apart.

| Seconds, in the run of 36.5 | What is full | The link, MB/s |
|---|---|---|
| 0 to 5 | The source's cores and the catalog nodes' | 60 to 260 |
| 5 to 18 | The workers' cores, and their networks at 110 to 130 MB/s in and 90 to 110 out | Idle |
| 18 to 23 | The same, as the first jobs finish. Their streams fill the link | 400 |
| 23 to 37 | The link, with first reads: 93 workers a second | 240 to 450 |

The floor for this design is about 33 s. A worker machine takes in 2.4 GB, which needs 21 s of its network and as much of its cores, so the median worker can't have the shared
files before second 26, and 2% had them only after 33. The link then decides the rest: it is first full of first reads at 23 s, and needs 14 more. 1.5 times needs 2 s less.
The two leads are a quarter of the workers finishing 2 s sooner ("Steeper turns" got 1.5 s, at a price), and listings, which still hold a tenth of the workers past second 6.

The quarter storm, on the same build and other hosts, took 34.2 s with a median of 26.5. With Faults it took 33.7, 33.4 and 33.4 s, with medians of 25.8 to 26.2. Its link of
99 MB/s sets the time: 1.6 GB of first reads follow the first job at 18 s.

## The sitting before

248 machines, in this order. The source sent 402 MB/s to the stores, and a worker 112 MB/s to another (10 to the worst).
One seed, so one tree and diff, and a new draw of the jobs' files for each run. No answer was wrong. Each control ran once, so the ratios are rough.

| Program | p99 | Median | First job | Listing p99 | Diff | An agent and reader, CPU-s | All stores, CPU-s |
|---|---|---|---|---|---|---|---|
| b4a945f | 47.7 | 35.7 | 23.5 | 6.6 | 13.1 | 6.95 | 891 |
| 0640bcf, with `peer_listen` | 57.9 | 57.3 | 34.5 | 12.2 | 13.7 | 10.26 | 1,646 |
| b4a945f, Faults (46 workers lost) | 48.1 | 36.0 | 21.8 | 6.2 | 12.3 | 7.29 | 999 |
| 0640bcf, without | 72.9 | 72.0 | 62.6 | 10.7 | 13.1 | 10.00 | 1,926 |
| b4a945f | 49.5 | 35.7 | 20.5 | 6.6 | 12.4 | 7.27 | 986 |
| A looser link window (below) | 54.6 | 38.2 | 22.2 | 6.4 | 12.4 | 7.36 | 1,022 |
| df1fb6f | 47.5 | 35.3 | 20.6 | 7.9 | 13.7 | 7.35 | 950 |

An earlier sitting had bad hosts: 40% of the source's cycles were stolen, and the link gave 188 MB/s. A build with tracing took 68.9 s there, with
a median of 43.7, and one worker wasn't ready after 80 s. The sitting in the table began with a test for stolen cycles, and found none. The last one, below, had no such test.

The quarter storm, on acb2715 with the link capped at 800 Mb/s, took 33.4 s, with a median of 25.1. Faults took 34.0, 36.9 and 38.6 s there, with medians of 26.6, 29.9 and 30.9.
Checkpoint took 47.5 s. Each worker machine takes in 8 GB for that and passes about as much on, which its tunnel does in 40 to 50 s.

### Its timeline

From the run of 49.5 s.

| Seconds | What is full | The link, MB/s |
|---|---|---|
| 0 to 6 | The source's cores, with the diff and the shared files; the catalog nodes', with listings | 0, then 210 for three seconds |
| 6 to 20 | The workers' cores: 21% user, 57% system, 10% stolen. They read 1.1M files a second | Under 40 |
| 20 to 33 | The workers' cores, as jobs finish in turn | 250 to 320 |
| 33 to 50 | The link's window (below). Up to 630 workers wait for their first 4 MiB | 170 to 310 |

### Its roofline

- **Workers.** Eight mounts at 7.2 CPU-seconds, on four cores of which 10% are stolen, take 16 s. The tunnels' own work is on top, and
  the phase takes 26 s in all. It can't start before the front has read ahead of the crowd, at 6 s.
- **The link.** 6.2 GB of first reads take 15.4 s at 402 MB/s. They took 29 s.
- With first reads starting at 20 s, a full link would end the storm at about 36 s, which is 1.6 times the control. **So the link's last phase is the next thing to fix.**
  Below that, only a cheaper mount helps: `lean-mount.md` has those attempts, `feeds.md` and `turns.md` the others.

## Why isn't the link full?

In the last phase the source is 55% idle and the stores 40%. `ss` on the source showed 15 to 40 MB unacknowledged, in 120 to 300 of its sockets.
Only 1 to 5 MB of that was unsent, and 0.05% of segments were sent again. The rate swung between 140 and 370 from one second to the next.

**First wrong guess:** that jitter from busy hosts looks like a queue to the link's window, which aims at only 10 ms. So 723f5ed aimed at a whole round trip, and
each store's window at two. That was slower: 54.6 s, with 130 to 280 MB/s in the last phase. df1fb6f removed it.

**Second wrong guess:** that the loss ceiling couldn't be the cause, since it needs 3%. But the 0.05% was of all the machine's segments, and nearly all of
those are the tunnel's own small ones. Ours are 60 KB each.

A rig for this phase alone costs a quarter as much: the source, 56 stores, and 720 mounts on 24 machines, with a shared set of 400 files. Builds 77b8985 and 3550ece
trace why nothing more is sent. It was the link's window at nearly every tick, held by the ceiling at 22 to 60 MB, with thousands of blocks queued. The ceiling counts
in base round trips of 60 ms, but on these machines a batch takes 90 to 130. Plain TCP got 415 MB/s there, and 369 a minute later. One run for each figure:

| Window | MB/s while blocks queue | Sent again | First 4 MiB, p99 | Job p99 |
|---|---|---|---|---|
| As it was | About 295; 310 | 1.5% | 6.9; 6.1 | 13.4; 11.1 |
| That, with 3 lanes a store in place of 9 | About 315 | | 6.1 | 14.2 |
| Fixed at 48 MiB, to show what is possible | About 420; 377 | 1.8% | 5.1; 5.1 | 10.3; 10.2 |
| 10% of loss is tolerable | 290 | 4.9% | 6.8 | 12.4 |
| No ceiling | 408 | 32% | 23.2 | 28.0 |
| Loss under 25% leaves room for the measured round trip, up to twice the base | 361 | 3.4% | 6.2 | 11.6 |
| **The same under 10% (02f498d)** | **371** | 3.2% | 5.6 | 11.1 |
| That, with 3 lanes | 311 | 4.3% | 8.1 | 13.9 |

So the kept rule carries a fifth more, for twice the repeats. The job's p99 on the rig is within the noise. Its cost to a small file beside streams on a lossy link wasn't measured,
and the emulated link never drops, so one machine can't show it.

The next sitting's hosts gave plain TCP only 158 and 153 MB/s. There 02f498d took 53.6 s (median 39.2, first job 21.9), and
0640bcf with `peer_listen` 69.2 s (68.0, 56.3): 1.29 times. The link carried about 230 MB/s for the first and 220 for the second.

### Is there more in the link?

No. A trace of the window twenty times a second (1b46eba) showed 40 to 70 MB in flight and round trips of 150 to 190 ms under the kept rule, so the path's queue was
never empty. It did show two faults of style: the ceiling rose into a queue that was already two round trips long, and one period of heavy loss cost a fifth
of the rate for 1.5 s. d82a715 holds the ceiling in such a queue, and takes loss as heavy only after three periods in a row. With streams on 22 stores, in turn:

| | MB/s while blocks queue | Sent again |
|---|---|---|
| Plain TCP | 308 | |
| The kept rule | 316; 279 | 2.7%; 2.2% |
| Both changes | 292; 297 | 1.7%; 2.1% |

The link is at the network's rate either way, so they were removed (b7266d1). That rate belongs to the source's host: 158, 188, 257, 308, 402 and 450 MB/s in six sittings.

## The first six seconds

Workers idle until the shared set is hydrated, so each second here is a second of the storm. The floor is about 3 s: 0.5 to join and list, 0.4 for the misses that
earn a fill, and 620 MB at the link's rate. A front's trace, on 160 mounts and one crowded catalog node:

| Second | The front |
|---|---|
| 0.2 to 1.3 | Lists its share, and looks up the first files. Each large call waits 250 to 450 ms for its turn at the catalog node |
| 1.3 to 1.6 | Three cold misses, and the subtree is measured |
| 1.6 to 2.1 | Walks the subtree, which waits for one more turn |
| 2.1 to 6.0 | The fill. The front gets through under 1,000 files meanwhile, since each cold one costs 100 to 300 ms |

In the 3.4 s of a fill, the source's eight cores spent 8.8 CPU-seconds on reading and sealing (S2 3.2, zstd 3.0, looking files up 1.0), 3.9 on the network, 4.7 idle,
and **8.1 on the diff**, which was meant to be giving way. Reads come in bursts, a window at a time, and the diff resumed 20 ms after each. That looked like the cause, and wasn't.
On 56 mounts and 22 stores, with a link of 308 MB/s (switches in 1b46eba and d82a715):

| | The fill is asked for at | It then takes |
|---|---|---|
| As it is | 2.0, 1.6, 1.2 s | 3.1, 2.6, 2.8 s |
| The diff resumes only after 150 ms | 1.7, 2.2, 1.6 s | 2.6, 2.7, 2.8 s |
| That; lookups don't queue behind listings; 48 batches out in place of 16; and the link's two changes above | 1.8, 1.7 s | 2.9, 2.7 s |

None was kept. The link needs 2.0 of those 2.7 s, and its slow start and the stores' resealing take the rest. Half of the bytes are files that nobody reads, which a first run can't know.

## The workers' cores

`perf` on two whole machines, in percent of their busy time, before the changes in `follower-cpu.md` that it led to:

| | |
|---|---|
| The machines' tunnels | 20 |
| The readers: 10 in `open`, 8 in `read`, and their checks | 24 |
| The agents' FUSE system calls | 10 |
| Decoding | 8 |
| TLS and sockets, in and out; handshakes | 6; 1.5 |
| Go's scheduler and its monitor | 6 |
| SHA-256 of packs; page faults in the heap | 3; 3 |

Nothing is large, and waking another core, which these machines do through their host, is a fifth of it all. Huge pages for every process saved 3% of an agent and reader, in one run.

## Steeper turns

The storm can't end before any moment at which workers finish the shared files, plus the link's time for all that come after. The last two columns work that out from the measured
times. 136 mounts that stop once ready, one run each (50bd307):

| Turns | 3% have the files | 10% | 25% | Half | 98% | The end, if the link needs 16 s; 21 s |
|---|---|---|---|---|---|---|
| By job, nice 0 to 19 (kept); two runs | 15.5, 14.7 | 17.3, 17.4 | 19.0, 19.0 | 20.5, 21.8 | 24.6, 25.2 | 32.0, 32.2; 36.4, 36.6 |
| By view | 16.0 | 16.4 | 18.0 | 20.1 | 24.6 | 31.9; 36.9 |
| That, with nice -17 to 19 | 16.2 | 17.2 | 18.7 | 20.6 | 25.3 | 31.8; 36.7 |
| That, with the later half under `SCHED_IDLE`, and later waves' windows halved | 14.5 | 15.6 | 17.5 | 20.4 | 25.0 | 30.3; 35.2 |

Nobody can finish before the front, which takes until about second 14. Only the last row gains, by 1.5 s, and its first job was ready 3 to 5 s later. Turns by view suit only a
benchmark that puts a job's five workers on one machine: where they are on five, turns by job do as much for the link, and start jobs early too. So they weren't kept.
The simulator agreed: 37.7 s against 39.6 by view, and nothing from turns that last 60 s in place of 20. On 96 real mounts, that took 35.6 s against 29.4, and 32.3 with later
windows of 24 MiB (18df2d3), with streams, on hosts that were getting slower.

## One machine

`bench/variants.sh`, in turn, on 32 cores of a busy host: each run waited 340 to 560 CPU-seconds for cores, and used about 1,450. 0640bcf is twice as slow here as on a quiet host.

| p99; median; first job | 0640bcf | df1fb6f |
|---|---|---|
| 5 mounts | 20.3, 20.3, 18.3 | 14.3, 15.1, 13.7 |
| There, CPU of an agent and reader | 15.8, 15.9, 14.6 | 10.5, 11.1, 9.5 |
| 60 mounts | 41.2, 40.8, 40.8; 40.3, 39.7, 37.8; 38.7, 37.9, 36.5 | 35.5, **44.4, 44.5**; 28.7, 37.6, 38.5; 16.0, 20.3, 22.8 |
| There, CPU of an agent and reader | 11.1, 11.4, 11.9 | 9.2, 10.8, 11.5 |

**With 60 mounts the p99 is worse in two runs of three.** The likely cause is turns: early jobs begin to stream, and on one machine the source, link and stores do that on the
cores that late jobs need. A mount read 880 to 990 MB by the end, against 760. Runs without turns confirmed that, and `one-machine-starts.md` has the fix and later figures.
