# Thirty minutes on a full link

After the start, 300 jobs share one link for days. No test had run more than a few streams, or had jobs come and go. [`farsnap lab soak`](../docs/benchmark.md#the-soak) does both.

All figures are from a 32-core machine that other work kept at a load average of 100 to 650. The link was 800 Mb/s at 60 ms, which the daemons fill with under 4 cores.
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

