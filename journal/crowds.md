# How a crowd gets its bytes

Three problems from [the storm with loaders](where-the-time-goes-with-loaders.md): its tail, the idle workers on machines of their own, and one popular file. **None of the changes below has been run on many machines.**
Times are from the [simulator](simulator.md), one run for each seed. It now has `Mounts`, `Loaders` and `Uneven`, which deals out the speeds that the cluster's machines had, from 0.2 to 1.8 times the median.
With those it shows both faults as the cluster did: 180 of 185 followers finishing together at second 12 to 13, and the stores sending 165 GB of one file. Its CPU costs are still those from before the loader, and it charges nothing for joints.

## What the storm's counters say

- **The slowest machines are bound by what they receive.** The four slowest took in 2.1 to 2.2 GB at 20 to 60 MB/s, and passed on only 3, 89, 468 and 95 MB. We had expected forwarding to be their burden.
- **On own machines, the stores set the pace.** Even the first follower finished only at 11.7 s, 4.7 s after the front. By the tracker's rules about 88 of the 185 workers had seats at the stores, which is why workers passed on so little. Each pack also went down a tree of all 56 stores.
  Each store so sent 70 to 130 MB/s, and the slowest had no idle time. Every pack needs frames from nearly every store, so it waited for those.

## Bytes

Segments of 4 MiB, from the files that an import of seven scientific libraries opens in a conda-forge environment, in that order. Times are ns a byte on a busy machine. Unpacking a joint includes copying out of it.

| | Ratio, real files | Synthetic | To pack | To unpack |
|---|---|---|---|---|
| Frames of zstd's fastest level | 2.69 | 2.83 | 6 | 1.35 |
| **A joint, the default level** | 3.31 | 3.12 | 8.5 | 1.27 |
| **The better level** | 3.47 | 3.34 | 19 | 1.20 |
| That with a window of 1 MiB; 256 KiB | 3.25; 3.06 | 3.24; 3.15 | 16; 19 | 1.24; 1.26 |
| The best level, in another run | 3.74 | 3.49 | Three times the better | |

So [joints](joints.md) are back on slow networks: the default level from 20 followers, and the better from 256. They save 19 and 22% of real files' bytes, and 9 and 15% of the benchmark's.
The better level is bound by memory. On a host with a load of 200 it took 50 CPU-s for a shared set, against 11 for frames, so a store that has no core for it makes the cheaper joint. A store that has yet to measure the network takes it for slow.

A loader leaves a mark in each leg, which its job reads much later. The old cache would then have kept each joint unpacked, or unpacked it twice. It now copies out those few blocks, and reuses the room.
On three mounts with a loader, 6% of the joints were still unpacked twice. An agent took 5.5, 5.6 and 6.5 CPU-s with joints, and 4.6, 6.3 and 5.3 with frames, in turn. Its stores were making the joints on the same cores, so **a cost of up to 0.5 s isn't ruled out**.

## The tree

185 workers on their own uneven machines, with 56 stores. The fronts finish at second 6 to 7.

| Time to have the shared files, s | Median job | p99 | MB that a store sends |
|---|---|---|---|
| Before, three seeds | 12.5, 11.7, 13.5 | 13.5, 12.3, 15.1 | 658, 688, 665 |
| 26 seats at the stores in place of 88, four to a store, and levels that grow by 3/2 | 8.7 | 10.1 | 181 |
| That with four packs at a time, and refusals | 9.2; 8.7 once a late pack gives up its place | 9.7; 10.2 | 173; 185 |
| That with levels that double | 9.4 | 12.0 | 183 |
| **Kept**: 19 seats, and with plans; three seeds | 8.5, 8.3, 8.4 | 9.6, 9.6, 9.5 | 130, 135, 129 |

The 10.2 and the row after it had caches of 1 GiB, and the others 512 MiB.
**The fewer seats are the whole gain here.** Taking four packs at a time shows none in time. It is kept because a worker then needs fewer connections, and can tell that it is behind.

With eight workers to a machine, the quarter storm's p99 went from 52 s to 42, where the slowest machine's network alone needs 30. The full storm's went from 61 to 57 before the next change, also with the larger cache, and wasn't simulated after it.
Thirty real mounts on four shared cores can't show any of this. Their p99 was 24.4, 14.0 and 14.6 s, against 13.9, 14.0 and 15.4, in turn. The first wasn't traced.

**A slow worker blamed its parents.** It gave up packs that were coming slowly, and asked again. A test's worker that needs 2 s for a pack made 216 fetches of 30 packs, and lost some. It now gives one up only if another has come much sooner,
or as a probe. In the quarter storm the slowest workers took in 230 MB in place of 240 to 283, and the p99 didn't move.

**The slowest workers still pass on up to a fifth of what they get**, and more on their own machines. We suspect the first seconds, before anybody knows them. These didn't help:

| Tried | Result |
|---|---|
| Remembering a slow parent for 128 packs in place of 16 | Within the noise |
| Refusing whenever any pack of its own waits; whenever its job hasn't asked for the pack | The same times, for half to two thirds more calls |
| Refusing after a ready pack has taken 0.3 s | 34 to 36 MB passed on at most, in place of 44 to 46, for three times the calls served |

**A wrong turn.** With all four first seats at the top store, a crawling one was found out by the workers, and only then by each store that stood in for it. The test of bad parents then failed once in 32 runs. Seats now go to the first two stores in pairs.

Heartbeats go on one of a child's calls, after one on each. So a late pack adds none for the calls behind it.

## One popular file

185 workers read 1 GB, over a link of 280 MB/s. Each row adds to the one before.

| | Median job, s | p99 | GB that the stores send |
|---|---|---|---|
| Before: even machines; uneven, two seeds | 39.7; 65.7, 85.9 | 39.8; 72.0, 87.2 | 165; 190, 227 |
| Uneven: all move to the feed at the eighth reader, with 14 seats and 128 MiB ahead | 16.1 to 22.4 | 26 to 28 | 20 to 29 |
| The opening comes by the feed too, and no pack leaves out a block whose store is only slow | 13.8, 13.2 | 22.3, 20.7 | 20 |
| **Kept**, with 7 seats and read-ahead's own credit: even; uneven | 11.6; 13.4, 12.4 | 12.5; 20.0, 19.1 | 11; 11, 9 |

The uneven p99 is a machine whose network needs 15.6 s. "Before" had caches of 512 MiB, and the last two rows 1 GiB. With 512 MiB the new median was 16 to 17 s, since parents fetched packs again for slow children.
On one real machine, 16 mounts mapped 256 MiB from 12 stores. Those sent 1.6 GB in place of 4.9, and the times were level on four shared cores.

- **One store has all of a file's first 4 MiB**, and sent that to every worker: 780 MB, for seconds. So an opening now waits for the home node's answer, for 0.1 s at most.
- **A pack left out what hadn't come in a second**, even from a store that was only slow. All workers then asked that store for those blocks, which made it slower. With 28 seats that took 45 s.
- **Readers in turn are no crowd.** Each says for how long to count it, and asks again ever more seldom. A call that the home node holds open would be simpler, but would look like a slow node.
- **A lead of its own was a mistake.** Eight workers that read the first MiB of 24 files moved 200 MiB, against 42. A feed now only widens read-ahead's window, and moves 42.
  It also leaves a pack until its end is wanted. For the first 5 MiB of each file that moves 335 MiB in place of 375 to 441, and **still more than e58bbfc4's 281**. With that rule the median and p99 were 12.5 and 12.6 s on even machines. On uneven ones they were 14.2 and 21.3, and 12.6 and 20.4.
- **Packs are still passed on whole.** A hop takes about 30 ms for 4 MiB, and there are eight, so passing on blocks as they arrive could gain about 0.3 s. It would also pass on bytes that nobody has checked.

## Left

A store keeps recoded packs only in memory, so the first burst after a restart makes them again.

## Tests

`TestAFileGetsAFeedOnlyOnceItIsPopular` went with its rule. The client's test of a feed now requires it of all ten readers. `feed-waits-for-holes.sh` and `partly-hydrated-feed.sh` read at once, or they would get no feed.
The tracker's tests expect the fewer seats, and the deeper trees that follow from them. Each limit is the depth that was measured, also for one seat a store, where the trees are flatter than they were.
`feed-waits-for-holes.sh` held even without the guard in `mayFeed`, since a pack goes without its cold blocks after a second. So it also counts the bytes that cross the link, and requires a feed.
