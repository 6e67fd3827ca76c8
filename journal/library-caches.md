# Which caches and failover come from a library

## The problem

The first release had hand-written caches in many packages, and its own failover. Each is code that a newcomer must read. The rule
is that a well-kept library replaces one wherever it measures no worse.

## What is a library's

Every cache that only needs "least recently used" is hashicorp's `simplelru`, through `base/lru`: pages of listings, packs, a view's
files and regions, and others.

## The store's hot cache stays

It must keep the blocks that all jobs share while streams pour through, and also keep a streamed block until the one read that
follows its fetch. 0c0e8a5 plays both against a cache of 640 MiB, at a 64th of the bytes. Twenty jobs of five workers read 1,400 shared
blocks of 64 KiB in order. Between two of those, streams land one or four blocks of 256 KiB, each read once some blocks later.
A perfect cache misses 1,400 shared reads. One run each; these are counts.

| Stream blocks for each shared one; read after | Ours | otter 2.4.0 | `simplelru` behind a mutex |
|---|---|---|---|
| 1; 64 blocks | 1,400 misses; 100% of stream reads hit | 1,400; 68% | 1,400; 100% |
| 4; 64 | 1,400; 100% | 4,473; 88% | 28,000; 100% |
| 4; 256 | 1,400; 100% | 5,948; 71% | 28,000; 100% |
| 4; 1,024 | 1,400; **0%** | 5,679; 9% | 28,000; 99% |
| CPU for a hit, 8 readers, three runs on a very busy machine | 53 to 59 ns | 67 to 83 ns | 78 to 92 ns |

An LRU loses every shared block between two jobs. otter admits by frequency, so it turns away some streamed blocks before their one read, and
still loses some shared ones. Ours is a hundred lines, and stays. The last row but one is its cost: a stream that is read over
a quarter of the cache behind its fetch comes from the disk.

## Not measured

| Part | Why no library was tried |
|---|---|
| A view's block cache | Frames share one piece of memory and must leave together, and read frames go before unread ones. A library evicts single entries by its own order |
| The route to a store | It hedges, block by block, within one call. grpc-go 1.85 has no hedging: `stream.go` has it as a to-do |
| The choice of a catalog node | It depends on a key of the call, and must leave a node that is up but cut off from the others. That would be a balancer of our own inside gRPC, and no less code |
