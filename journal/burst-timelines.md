# Timelines of the bursts on one machine, and what tuning gives

## The problem

Five mounts take 4.7 s against a target of 4, Again 2.8 against 1.5, and 60 mounts 15 against 10. Could constants and rules close that, with no new mechanism?
**No. Nothing here was kept, and all three targets are still missed.** No answer was wrong, and no worker failed.

All times are from virtual EPYC machines of 32 cores, with the variants in turn and a new seed for each run. Their hosts withheld from 0 to over 100 CPU-seconds of a run,
and **that moved the times more than any change did**. Again had no other reads between its bursts. The commit "Try switches for the burst, with a timeline" has the switches and the script.

## The timelines

Each is one run. The first two had all five switches of the next section on, and a host that withheld nothing.

| Five mounts, s | The job | Busy cores |
|---|---|---|
| 0 to 0.4 | Joins and lists | The source makes the diff: 5 to 14 |
| To 1.0 | Waits for about eight cold files, which earn the region | Catalog nodes apply it: 14 to 18 |
| To 3.0 | Reads 30 more, a round trip each, while 1.4 GB are hydrated | Stores 12, source 6, agents and runners 8 |
| To 3.3 | Reads 850 files, as the runners finish with the region | Agents and runners 18 |
| To 4.5 | Reads the other 19,000, and its first 4 MiB | Agents 10, runners 4, stores 4, readers 3 |

| Again, s | The job | Busy cores |
|---|---|---|
| 0 to 0.5 | Joins, lists and finds the list | Source 12 to 15 |
| To 1.4 | Reads 1,000 files, and waits for changed ones | Catalog nodes 13, stores 6, agents and runners 8 |
| To 2.7 | Reads the rest | Agents 13, runners 8, stores 3 |
| To 2.9 | Its first 4 MiB | 6 |

**Again's roofline is the cores.** It takes 75 CPU-seconds: agents and runners 33, the diff and the source 21, stores 12, the link 5 and readers 4. That is 2.3 s of the machine.
The target needs over a third of that work to go, so no order or window can reach it.

With 60 mounts on a starved host, 58 workers were ready at 24.7 s and the last at 26.3, while ten cores idled. On a quiet host the last job follows the median by 0.4 to 0.7 s.

## Five mounts: each switch

Job p99 in seconds. The last column is what the host withheld in each run of both bursts.

| | First burst | Again | CPU-s withheld |
|---|---|---|---|
| As it is | 5.7, 4.8, 6.2 | 3.1, 3.3, 3.7 | 16, 10, 48 |
| 16 threads for a runner, and 16 idle workers | 6.6, 5.7, 5.3 | 4.3, 3.0, 2.9 | 62, 26, 19 |
| A thread takes 16 errands at once | 5.0, 4.7, 4.6 | 3.0, 3.1, 3.0 | 15, 6, 7 |
| Preludes in any crowd (for the first); changed files fetched while the list is mapped (for Again) | 4.8, 5.0, 4.8 | 2.8, 2.9, 2.8 | 1, 1, 3 |
| A window of 256 MiB, which opens 16 times as fast | 4.6, 4.8, 4.7 | 2.8, 2.9, 2.7 | 0, 1, 0 |
| Runners keep eight threads on full cores | 4.6, 4.8, 4.6 | 2.9, 3.8, 2.8 | 0, 18, 1 |
| All five, once | 4.5 | 2.9 | 0 |

The first row looks worse, but it never had a quiet host. Every quiet run took about 4.7 and 2.8 s, as [the unchanged program has](runners.md#again-wasnt-short-of-cores).

## 60 mounts: each change

| Job p99, s | Without | With |
|---|---|---|
| On a crowded machine, a job that is 512 blocks behind its list's end may have a runner | 19.7, 19.2 | 18.4, 18.0 |
| Only if those blocks have come ("Try runners for a crowded machine's last jobs") | 18.1, 16.3, 16.4, 15.7, 15.2 | 16.5, 17.4, 15.6, 15.6, 16.0 |
| LZ4 without a search | 19.7, 19.2 | 19.1, 18.4 |
| That, with the first row's rule on both sides and a busy host | 25.0, 21.9, 19.2 | 19.7, 22.9, 18.1 |

Two runs had promised 1.3 s for the late runners, and five of the stricter rule showed nothing. The looser one may be better, but on a busy host its runners read up to 17 GB, which is the waste that the rule for crowds was made to stop.
LZ4 without a search saves the stores about 12 of the burst's 600 CPU-seconds. It would cost real workers [12% more bytes](joints.md).

## Compressing once

A source sends S2 for a block that has waited 2 ms for a core, and a store then turns that into zstd.

| Job p99, s | Without | With | CPU-s withheld: without; with |
|---|---|---|---|
| No S2 for shared files, five mounts | 5.4, 5.1, 4.6 | 5.9, 4.8, 4.3 | |
| 60 mounts, with the looser rule for runners on both sides | 25.0, 21.9, 19.2 | 22.6, 20.2, 16.8 | 83, 131, 35; 81, 33, 4 |
| Only after 4 ms, if the source has 32 cores ("Try compressing shared files once on a large source"), five mounts | 5.0, 4.8, 5.5 | 5.6, 4.5, 4.7 | 17, 3, 15; 18, 1, 3, with the next row |
| 60 mounts | 17.1, 16.5, 16.8 | 17.2, 15.9, 16.0 | |

Without S2, five mounts' stores take 9 to 12 CPU-seconds less, and the source 3 to 6 more. **This is the best lead: perhaps 0.3 s of five mounts, and 0.5 s of 60.**
But the ranges overlap, and the better runs mostly had the quieter host, so it isn't shown. It needs ten quiet pairs. What it costs a source on a link of 100 Gb/s wasn't measured.
