# The full storm

## The problem

1,500 mounts should be ready in 25 s, and at the least 1.5 times sooner than with 0640bcf. **Both are missed: 47.7 s against
57.9 s is 1.21 times.** The median job gained 1.6 times. Against 0640bcf's defaults, p99 gained 1.53 times and the median 2.0.

## Every run

One sitting of 248 machines, in this order. The source sent 402 MB/s to the stores, and a worker 112 MB/s to another (10 to the worst).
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

## The timeline

From the run of 49.5 s.

| Seconds | What is full | The link, MB/s |
|---|---|---|
| 0 to 6 | The source's cores, with the diff and the shared files; the catalog nodes', with listings | 0, then 210 for three seconds |
| 6 to 20 | The workers' cores: 21% user, 57% system, 10% stolen. They read 1.1M files a second | Under 40 |
| 20 to 33 | The workers' cores, as jobs finish in turn | 250 to 320 |
| 33 to 50 | The link's window (below). Up to 630 workers wait for their first 4 MiB | 170 to 310 |

## The roofline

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

**In the full storm its gain is unconfirmed.** The next sitting's hosts gave plain TCP only 158 and 153 MB/s. There 02f498d took 53.6 s (median 39.2, first job 21.9), and
0640bcf with `peer_listen` 69.2 s (68.0, 56.3): 1.29 times. The link carried about 230 MB/s for the first and 220 for the second.

## What to try next

1. The fixed window got the most with little loss, so the swings cost: the ceiling climbs faster and faster until a burst of loss, and a probe halves the window every 5 s.
   Aim at the window with the best measured rate instead.
2. A fifth more from the link is worth about 4 s, which isn't 1.5 times. First reads must also start before 20 s, by steeper turns or a cheaper mount.

## One machine

`bench/variants.sh`, in turn, on 32 cores of a busy host: each run waited 340 to 560 CPU-seconds for cores, and used about 1,450. 0640bcf is twice as slow here as on a quiet host.

| p99; median; first job | 0640bcf | df1fb6f |
|---|---|---|
| 5 mounts | 20.3, 20.3, 18.3 | 14.3, 15.1, 13.7 |
| There, CPU of an agent and reader | 15.8, 15.9, 14.6 | 10.5, 11.1, 9.5 |
| 60 mounts | 41.2, 40.8, 40.8; 40.3, 39.7, 37.8; 38.7, 37.9, 36.5 | 35.5, **44.4, 44.5**; 28.7, 37.6, 38.5; 16.0, 20.3, 22.8 |
| There, CPU of an agent and reader | 11.1, 11.4, 11.9 | 9.2, 10.8, 11.5 |

**With 60 mounts the p99 is worse in two runs of three.** The likely cause is turns: early jobs begin to stream, and on one machine the source, link and stores do that on the
cores that late jobs need. A mount read 880 to 990 MB by the end, against 760. It wasn't run with turns off.
