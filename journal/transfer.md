# One stateless call for every transfer

A transfer has to cost one round trip when it is small, fan out when it is large, resume after a kill at either end, and let two more nodes follow the one
that has the link. The figures are single runs on a shared, heavily loaded machine, over loopback.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Ask for a plan of ranges, then stream each | A second round trip for every small diff, and a plan to store and keep valid |
| Stage finished tables and resume from those | A neighbour would need them encoded again, and they are 2.4 times the size of the segments |
| Each answer carries the splits of the rest, and answers are kept by request | Resuming and relaying are both a look-up in one directory |

Its price is that a resumed transfer builds its tables again from the kept segments.

## Measured

| | |
|---|---|
| Seed of 51.0M names, both keyspaces | 1.25 GB: 24.5 bytes a name, against a budget of 48 |
| 3M changes | 5.85M records, 89 MB |
| Pull cancelled at 90% of that seed (`BenchmarkResume`) | 1.9% sent twice. A real link has more under way: 32 segments at most |
| Seed of 10M files to one node; of 15M to three | 2.4 s; 4.9 s |

Sending the `f` keyspace, which a node could derive, spares every node an external sort like the source's, which took 126 CPU-seconds at 50M files.

## Listings

A reply is gathered from cached pages, thousands of them for a tree of small directories. With one lock on the cache, eight callers got a reply of 1,600
pages every 1.3 to 1.6 ms (`BenchmarkList`). With 64 shards they got one every 0.5 to 0.6 ms. On one core such a reply took 0.7 ms from the cache and
9.9 ms from Pebble. Caching whole replies has not been tried.

## A killed seed, and a long outage

Measured on a busy 32-core AMD EPYC machine, over an emulated link of 60 ms.

One side is killed at 90% of a seed of 50 million files. This is one run, at 7b6247e, of
`go test ./e2e -run - -bench KilledSeed -seed-files 50000000`.

| Killed | Extra bytes on the link |
|---|---|
| The source | 0.01% |
| All catalog nodes and stores | 1.43% |

The link is cut for 72 btrfs snapshots, each of which overwrites the same 1,000 of 20,000 files
(`go test ./e2e -v -run After72`). One such snapshot takes 2.8 kB of tree and the whole resync 3.4 kB, not counting the
handshakes of new connections. The source's count of scanned files doesn't move.
