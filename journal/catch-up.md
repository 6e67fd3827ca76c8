# Getting a snapshot onto three catalog nodes

All figures are from one 32-core machine that other work was loading heavily (load average 30 to 80),
with both sites in one process, so three nodes also compete for the same cores.

## Passing segments on as they arrive

A snapshot is applied when a majority has it, and it should cross the WAN once. If the followers wait
for the leader to ingest it, the transfer happens twice in a row. `BenchmarkSeed` has 10 million
files, 60 ms and 1 Gb/s. The last row was measured by disabling the planner's relay branch.

| Seconds from first contact to applied | Four runs | Median |
|---|---|---|
| One node | 3.3, 4.3, 3.8, 3.0 | 3.5 |
| Three, followers take segments as the leader gets them | 6.6, 5.7, 3.4, 4.8 | 5.2 |
| Three, followers wait for the leader | 11.9, 10.8, 5.6, 5.1 | 8.2 |

In diffs of a million changes the followers finished within 20 ms of the leader (1.09 s against
1.09 s, 1.18 against 1.20, 1.42 against 1.43). 1,000 changes took 0.29 s from the request for a
snapshot to applied, with one node and with three (`BenchmarkSnapshotToApplied`, 5 million files, ten
rounds each).

## Reclaiming slowed the next diff

Three nodes seemed slower than one on large diffs, and the relay was the wrong suspect: the slow diff
was the fourth, with any number of nodes, and it came just after the first round of reclaiming.
Seconds to apply eight diffs of a million changes, back to back, on one node:

| Reclaiming | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| Every 5 s | 1.0 | 1.2 | 1.5 | 5.8 | 8.5 | 5.6 | 9.1 | 6.3 |
| Never | 0.7 | 0.8 | 0.9 | 1.1 | 1.6 | 1.5 | 1.8 | 1.9 |
| After a lull of 5 s, or 2 minutes overdue | 1.0 | 1.3 | 1.1 | 1.3 | 1.8 | 1.9 | 1.8 | 2.1 |

Another run of the last row, during a peak of load, ended with 4.2 and 15.0, and the source's fold
slowed as much. Waiting for a lull avoids the cost and doesn't remove it: a diff that arrives in the
middle of a round still pays. Why it is so high wasn't profiled.

## Going back for a skipped snapshot

A diff applies only on top of the newest snapshot, so a node that lacks an older pinned one must roll
back. The first rule let it drop any snapshot that some neighbour had. The property test in
`internal/replica` broke that on its first case: a node with 5 and 7 and a node with 4 and 7 went back
at once, each counting on the other for 7. Now one neighbour must have all that the node has, and
more. That is a strict order, so a node at its top never goes back.

## The long poll

The leader replaces its call to the source whenever the pins change. With pins arriving faster than a
round trip, no answer would ever arrive, and a burst of jobs would stop replication. A call now lives
for half a second unless the head moves.

## 2,000 snapshots

20,000 synthetic files, 1% changed each time, a new pin every 20 snapshots and five alive, with
reclaiming every 5 s:

| Snapshots | 250 | 500 | 1,000 | 1,500 | 2,000 |
|---|---|---|---|---|---|
| Holds | 6 | 5 | 5 | 5 | 5 |
| A catalog node's catalog, MB | 57 | 58 | 58 | 58 | 58 |
| The source's catalog, MB | 8 | 15 | 27 | 39 | 51 |
| `find` through a new mount, s | 1.1 | 0.8 | 0.9 | 1.0 | 1.2 |

The source's catalog doesn't level off in such a run, since it keeps 30 days and the run took five
minutes.

## Bounding the source's history

Thinning was the first idea, and wasn't built. A restored destination needs a diff from exactly its
own head, which a thinned history would seldom have. So the history stays unbroken, and ends where
its change log passes 100 bytes an entry of the tree. Pebble estimates that size, so nothing has to be
counted or stored.

A shorter history made an old fault likelier, found by reading `locate`: a destination whose head had
been reclaimed counted as diverged, or, if it still shared a pinned snapshot, as ahead of the source,
which would then have rolled its own catalog back. The source now notes each reclaimed UUID, and sends
such a destination the whole tree.

`BenchmarkManySnapshots`, on btrfs, in nine minutes, with the load average between 100 and 1,700:

| Snapshots | 250 | 500 | 750 | 1,000 | 1,250 | 1,500 | 1,750 | 2,000 |
|---|---|---|---|---|---|---|---|---|
| `source.dir`, MiB | 4.8 | 8.5 | 11 | 9.4 | 9.5 | 12 | 6.6 | 11 |
| A catalog node's catalog, MiB | 4.1 | 4.2 | 6.7 | 7.5 | 7.7 | 10 | 19 | 13 |
| The store, MiB | 0.5 | 1.1 | 1.8 | 2.5 | 3.1 | 3.7 | 4.3 | 4.7 |
| btrfs, size less free, MiB | 573 | 573 | 573 | 573 | 573 | 685 | 685 | 685 |
| Listing, ms | 76 | 79 | 89 | 45 | 44 | 53 | 72 | 46 |

The source levels off. This run doesn't show that the catalog node or the store does. The one step
of 112 MiB on btrfs looks like a new metadata chunk, which wasn't checked.
