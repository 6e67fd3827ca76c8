# How a store serves and merges

All figures are single runs on a shared 32-core machine, at a load average near 100.

## Hot blocks

Burst start is 66 million reads of 44,000 blocks. A hit is one lock-free map lookup, and the reply is a list of the
cached frames, which gRPC copies straight into the connection's buffer. `BenchmarkHotRead`, on two cores:

| Call | The store alone | With both ends of gRPC and TLS |
|---|---|---|
| 1 × 4 KiB | 0.44 µs | 44 µs |
| 4,000 × 4 KiB | 0.52 ms | 20 ms (0.80 GB/s) |
| 50 × 256 KiB | 0.011 ms | 13 ms (0.98 GB/s) |

Half of the store's own time is `sync.Map`'s walk down its trie. A flatter table could save about 1% of the whole, so
none was built. What matters is that workers ask in bulk: a block in a call of its own costs nine times as much.

A cold 4 KiB file through three stores and a link without delay took 2.1 ms (`BenchmarkColdSmallFile`). That includes
asking another store, the fetch and the sync.

## Bounding fetches

One semaphore for all fetches would move the queue from the source, which knows the weights, to the store, and let a
warm-up block a waited read. So there is a window for each class and for small and large blocks, and a job may hold
twice what is still free in it, as a port may of a switch's shared buffer. A lone job gets 160 MiB, and a newcomer finds
room. A block that isn't admitted has no flight yet, so there is nothing to promote or cancel.

## How long to wait for another store

The first version gave a likely holder 250 ms and then went to the source. At a load average of 600, under the race
detector, the test that adds five stores fetched 82 of 336 blocks again, though the earlier owner was alive. Now only
fetches that a reader is blocked on have that limit, and others wait 2 s. On a starved site a waited block can still
cross twice.

## A store's search, as built

The manual leaves these constants out.

A store answers from the first of these that has the block:

1. Its memory.
2. Its disk. A damaged frame counts as missing.
3. The block's owner, if that is another store and is up.
4. The other stores that are likely to have it: the holders of its copies, retiring stores, and stores that haven't
   finished handing over to this one. One that is slow delays a blocked reader by 250 ms, or by up to 10 s if it is still handing over.
5. The source, which sends it unless the site has the same bytes in another version.

All callers that want a missing block share one fetch, which takes the most urgent of their classes and is cancelled
when the last has gone. Nobody is answered before the frame is synced to disk, so what was read once survives a restart
or a power cut. A store serves from its disk even while no catalog node and no source answers.

A block that the source no longer has, or can't be asked for, may be on any store, so the store then searches all the others. It does so
when the source refuses the block, doesn't answer a ping within 2 s, or has sent this store nothing for 30 s. A link that is only busy starts
no search. A read that waits for room for frames on their way gets what the likely stores have without waiting for the link.
A store makes at most 16 calls a second for these searches on average, so among 64 stores one can wait 4 s for its turn.
