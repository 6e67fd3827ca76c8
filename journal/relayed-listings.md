# Stores pass a crowd's listings on

**Problem.** In the full storm the listing step took 7 s at p99, against a target of 2.

## The roofline

`listings.md` counted only the shares. But each worker also looks up the shared set, whose 44,000 entries come with all attributes, and early workers do that while late ones still list.

| For 1,500 workers | Bytes | At three nodes' 110 to 400 MB/s each | At 56 stores' 110 |
|---|---|---|---|
| Shares: 125M entries at 8.7 | 1.1 GB | 0.9 to 3.3 s | 0.2 s |
| The shared set: 66M at 21 | 1.4 GB | 1.2 to 4.2 s | 0.2 s |
| Of all that, distinct: 27M | 0.24 GB | 0.2 to 0.7 s | |

So the nodes' networks alone rule the target out, and no codec can save it: names and inode numbers have about 6.5 bytes of entropy. The next limit is reading the distinct entries from the
catalogs, 27M at 0.7 to 1.9 µs on 24 cores: 0.8 to 2.1 s. A worker's network needs 0.12 s. The kernel and a plain `readdir` loop take 0.83 µs an entry, or 0.17 s for the largest share.

## Two designs

Calls with more than the least budget go to a store, if the stores outnumber the catalog nodes. `BenchmarkCrowdOfListings` with 300 library clients, 5M files and 12 stores, which is about the storm's ratio. One run each,
on four cores, so the bytes count and the times don't.

| The busiest catalog node: MB sent; CPU-s | All look up in one order | Each job in its own | Workers received, MB |
|---|---|---|---|
| No store passes anything on | 114; 1.19 | | 305 |
| Stores keep whole replies, by request ("Let stores pass a crowd's listings on, as whole replies") | 16.5; 0.92 | 127; 1.69 | 305; 304 |
| **Stores keep packs, and index their pages** | 14.9; 0.81 | 15.1; 1.00 | 305; 352 |

The first is a fifth of the code, and fits the benchmark alone. The second sends whole packs, so workers that ask differently get 16% more bytes. It spares the stores from compressing anything. The busiest store used 0.25 CPU-s in either.

Not built: having the node answer with hashes of packs, to be fetched as blocks. That adds a round trip, leaves each call's walk on the node, and scatters a reply over all stores.

## Which store

A walk's top picks it, so that a share leaves the node once. But 54 jobs on one slice would need 94 MB from one store, and the old flag `popular` would have spread them over 35, each of which
fetches the share. So callers are counted off in groups of twelve, and each group has a store. Lookups go to a store of the worker's own.

A store is only a hint. If it is down, fails or takes 4 s, the worker asks a catalog node. It shuns that store for a minute only if the node then does better, so a slow node doesn't get the whole crowd back.

## A front's lookups

Large cold calls take turns at a node, and a front waited 250 to 450 ms for each (`storm.md`). Lookups and sweeps now have turns apart from walks. That wasn't timed.

## Left

- The storm hasn't been run with this. The limit should now be the nodes' cold reads, whose profile is flat: Pebble's seeks and blocks 25%, its steps 22%, zstd 19%, the page builder 9%.
- Pages aren't built ahead. The names of 50M files would take 1.25 GB in today's cache of 512 MiB, and nothing tells which slices a first burst will list. Mirrors divide the cold reads.
- A worker's own cost for an entry is unchanged. With 5M files a share has about 6,000 entries, so it is some 15 ms of a start on one machine.
- Reading lists still come from the catalog nodes.
