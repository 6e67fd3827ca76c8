# Thirty minutes on a full link

After the start, 300 jobs share one link for days. No test had run more than a few streams, or had jobs come and go. [`farsnap lab soak`](../docs/internals/benchmark.md#the-soak) does both.

All figures are from a 32-core machine that other work kept at a load average of 100 to 650. The link was 800 Mb/s at 60 ms, which the daemons fill with about 4 cores.
Jobs read at most three times their share, or those with hydrated files would have taken every core.

## What the first run found

No byte was wrong and the link was full. But **the longest wait for one read grew from 30 s in the first minute to 592 s in the fifteenth**, while the p99 fell:
a starved job makes few reads. There were three causes, and each hid the next.

1. **Newcomers took the link.** A new job may run 32 MiB ahead of busy ones. At 2.5 new jobs a second that is 80 of the link's 100 MB/s, and those that had spent their credit stood still.
2. **A stream's blocks crossed in no order.** They reach the source through several stores and calls, and were sent in order of arrival. A trace showed a reader blocked on block 28
   while 30 to 56 crossed. At a block a second, that is a long wait.
3. **Read-ahead ignored the rate.** It grew to four times what had been read, so a job at 0.3 MB/s had asked for a minute ahead. Small stores evicted that before it was read.
   It crossed again, behind the rest of that job's read-ahead or another's.

The longest read in two minutes, with periods of 30 s, four stores of 500 MB and no faults. One run each, on one seed.

| Design | Seconds |
|---|---|
| Before | 67 |
| A store admits a job's calls in the order of need (afa79be). The rest have this too | 71 |
| A stream's credit is divided among the busy streams (39e0429) | 54 |
| A floor: a stream that 32 MiB have passed goes next, at every second turn at most | 62 |
| The divided credit, and blocks in the file's order | 23 |
| **The floor, and blocks in the file's order** (bcd1518) | 20 |

The floor was kept, since dividing the credit also takes it from starts that are over their user's allowance. The store's order gained nothing by itself, and wasn't tried
without the others. We had taken the first cause for the whole, and only a trace of each block showed the second.

Those runs were too short for the third. A longer one still reached 331 s in its ninth minute. With the windows bounded by four times what was read in the last one to two
seconds (da3873d), the same seed's longest read was 2.2 to 5.8 s in each of seven minutes, without faults.

A killed store then still cost 15 to 20 s, after its restart. Its stand-in and it had asked for one block for different jobs, and one replaced the other in the index that
gives the order (6da28eb).

## The last run

`farsnap lab soak` at ff892ef, seed 1878837408, built without cgo. 4,789 jobs read 413 GB, and no byte was wrong. The link was 97% full, and 98 to 99% in every minute but
those in which the source was harmed. The stores evicted 347 GB and reused 3.1 GB. The daemons took 4.4 cores.

| Minute | 5 | 9 | 15 | 19 | 25 | 29 |
|---|---|---|---|---|---|---|
| A read, p99; the longest, in seconds | 0.9; 2.3 | 0.8; 2.5 | 0.8; 2.2 | 0.7; 2.2 | 0.8; 1.9 | 0.8; 2.1 |
| The same in the first run | 0.3; 176 | 0.2; 252 | 1.4; 592 | 0.3; 400 | 1.4; 156 | 0.3; 377 |
| A start, p50; the longest | 0.14; 0.4 | 0.16; 11.4 | 0.17; 4.1 | 0.16; 5.3 | 0.12; 0.2 | 0.14; 0.9 |
| The largest store; agent, in MB | 515; 505 | 572; 558 | 635; 559 | 629; 566 | 572; 567 | 564; 620 |
| The largest catalog node; the source | 275; 636 | 346; 659 | 391; 701 | 406; 749 | 437; 579 | 512; 643 |

The median read is from memory. Waits are level, and so are the stores' and agents' memory and all goroutines. **The catalog nodes and the source aren't shown to be.** A catalog node still gained
about 5 MB a minute at the end. The source, which was restarted in minute 22, had a cache of 512 MiB to fill, and its open files rose from 394 to 597 before that. Both are far
below [their bounds](../docs/sizing.md#memory), but a longer run must show where they stop.

Each fault lasted 10 s. These are the longest read and the longest start of its minute, in seconds.

| | Killed | Paused | Slowed | Cut off |
|---|---|---|---|---|
| A store | **5.4**; 0.3 | **14.7**; 3.7 | 2.1; 5.5 | **5.5**; 1.2 |
| The leading catalog node | 2.1; 1.3 | 2.4; 2.2 | 2.1; 2.7 | 2.0; 4.2 |
| The source | 13.4; 11.7 | 12.8; 9.0 | 3.4; 1.0 | 13.3; 8.1 |
| An agent, whose own jobs count | 10.6; 2.9 | 10.2; 0.3 | in the first run only | 11.3; 2.4 |

Still open:

- **A store's fault can cost one read over 3 s more than usual.** The 14.7 s began 2 s after the store resumed, and the 5.4 s began 30 s after the other's restart. Neither was traced.
- Starts of over 2 s came in minutes 3 to 20, with and without faults, while other work on the machine mounted and unmounted file systems. In another run all such starts were
  [mounts that waited for the kernel](slowest-requests.md#calls-over-2-s-with-no-fault). They hide whether the starts of 3.7 to 5.5 s above are the faults' doing.

## Four times as many jobs and snapshots

To see where memory stops, a run at 8542891 had `--period 15s` and no faults, for 27 minutes (seed 2408618565). 16,243 jobs read 400 GB without a wrong byte, and the link was 98% full.

| Minute | 4 | 8 | 12 | 16 | 20 | 24 | 27 |
|---|---|---|---|---|---|---|---|
| The largest catalog node; the source, in MB | 502; 652 | 494; 642 | 563; 626 | 477; 633 | 534; 640 | 536; 679 | 496; 681 |
| The largest store; agent | 534; 519 | 550; 589 | 552; 602 | 601; 628 | 635; 648 | 641; 681 | 607; 693 |
| The longest read, in seconds | 2.0 | 1.7 | 1.8 | **9.0** | **19.7** | **13.8** | **14.6** |

Catalog nodes and the source level off. An agent still gained 7 MB a minute, below its bound. **The longest read stepped from under 2.2 s to over 7 at 15.5 minutes, and stayed there**, while the p99
didn't rise. The machine got busier at about that time, but it had been nearly as busy in the first minutes, and the step is sharp. It wasn't traced. Run that seed on a quiet machine first.
