# One fault at a time

With a machine killed, paused, slowed or cut off, jobs that lost no worker should start at most 3 s later, or as much later as the source was away.
The Faults variant makes six faults at once, so it couldn't say which one costs what. `lab burst --variant faults --fault HARM:ROLE` now makes one.

A process is cut off by a filter on its cgroup. The checker's relays would have cost a copy of every byte, and don't lie between workers.

## At a burst's peak

A quiet 32-core machine, before the hedge below: 40 mounts, 2M files, four stores, 4 Gb/s, look-ahead, no diff. One run each, in job p99 seconds, with the longest
read of a shared file in brackets. Plain runs took 15.8 (the machine's first), 7.6, 7.3, 5.5 and 5.1 s as its memory warmed, so compare each row with its own.

| | Plain, about then | Killed | Paused | Slowed | Cut off |
|---|---|---|---|---|---|
| A store, which is a feed's root too | 5.5 to 7.3 | 5.7 (0.3) | 6.4 (0.4) | 6.2 (0.3) | 7.0 (0.3) |
| The lists' home node | 5.5 | 6.0 (0.2) | **12.8 (3.1)** | 6.2 (0.3) | **10.6 (3.2)** |
| The leader, which was the home node too | 5.1 | 5.3 (0.3) | **9.9 (3.1)** | not run | not run |
| The view in front | 5.1 to 5.5 | 5.2 (0.2) | 5.1 (0.1) | 5.2 (0.2) | 5.2 (0.3) |
| The busiest parent | 5.1 to 5.5 | 5.2 (0.3) | 5.3 (0.2) | 5.5 (0.3) | 5.4 (0.3) |
| The source, for 5 s | 5.1 (7.3 for the kill) | 10.3 (0.4) | 7.9 (0.2) | 5.2 (0.2) | 7.7 (0.2) |

The whole variant took 8.9, 8.8 and 6.7 s, which is 1.2 to about 3 s later.

### A silent home node

That was the one miss, by 2 to 4 s. The 3.1 s is a read's whole wait for a pack. By reading the code: a store asks the home node for a segment's blocks before it makes any
pack, so all packs stalled until that store's detector had its 1.5 s of silence. Children gave up after 0.4 s, asked another store, which began its own 1.5 s, and
then avoided their sound parents for 4 s.

That call is now hedged to the second catalog node after 0.2 s (2b58b42). An error from there doesn't count, since its copy may lack the list's end.

| 15 mounts on 10 cores of a busy machine | Job p99 | The longest read |
|---|---|---|
| Plain | 10.4, 7.6, 8.1 | 0.8, 0.4, 0.4 |
| The home node paused, cut off, paused; each right after the run above it | 11.3, 10.8, 9.9 | 1.5, 1.7, 1.6 |

The longest read has halved. What is left is the limit: fronts' reports wait 1.5 s for the detector. Those aren't hedged, because two homes would make two lists.
The times are too noisy to say more than "about 2 s later", and the quiet machine wasn't run again.

### The quarter storm's 3.5 and 5.2 s

**Not explained.** Those runs kill the home node, and a killed one is noticed at once, so the hedge doesn't bear on them. Three ways of looking found no cause:

1. No killed, paused or slowed machine of those kinds costs over 1.5 s by itself, in the table above.
2. The simulated quarter storm, on two seeds, has a p99 of 39.3 and 40.6 s without faults, and 38.5 and 40.3 s with all of them. Its median rises by 1.1 and 2.3 s.
3. In the whole variant on one machine no read waited over 0.41 s, so no timeout is being sat out. The delay is spread over many reads.

They were compared with a single plain run, on machines where [differences under 4 s are noise](feeds.md#each-change-by-itself). The full storm with Faults was no later than without.
The outliers of [burst-trials](burst-trials.md) weren't reproduced on the quiet machine, except as its first run on fresh memory.

## Under streams

[The soak](soak.md) has each fault's row. One kind of machine can delay a start by just over 3 s: a pin needs a leader, and an election begins after 1.5 to 3 s of silence.

`BenchmarkStartsBesideASilentLeader` launches 40 jobs in the 4 s after the leader is paused. These are the longest starts of nine rounds, on a busy machine. Each attempt changes one constant.

| | Least, median, most |
|---|---|
| As built | 1.5, 2.1, **3.2** s |
| An election after 0.8 to 1.6 s | 1.5, 1.5, 1.6 s |
| A node waits 0.6 s for a majority, not 1.8 | 2.1, 2.8, 2.9 s |
| A node is down after 1 s of silence, not 1.5 | 1.5, 2.7, 2.8 s |

The profile has two steps. If the election is over within about 2 s, a job loses only the detector's 1.5 s. Otherwise it loses those and one node's 1.8 s, one after the other.
Each attempt meets the target, and **none is kept**: each makes a busy node look dead sooner, catalog nodes are at their busiest in a storm, and none has been tried in one.
The shorter election is the one to try there.

## Calls over 2 s with no fault

| Call | Cause |
|---|---|
| A stream's read, up to 592 s | Three faults of the link's order and of read-ahead, all [fixed](soak.md) |
| One read of 4.8 s, in the minute after a store was cut off | Not traced |
| A stream's read, 2 to 2.5 s | The link is full. 300 streams have a block each in 0.8 s, and first reads, which pass them, are 44% of the blocks |
| `farsnap mount`, up to 17 s at a load average of 600 | The kernel. Traced, each of the agent's `mount` and `open_tree` calls took up to 0.3 s, and an agent's mounts wait for each other. Unmounting a tmpfs took up to 1.4 s. No library client was slow to start in the traced run |
