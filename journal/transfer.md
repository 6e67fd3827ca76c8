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
