# The first seconds at the catalog nodes

**Problem.** In [the full storm](where-the-time-goes-with-loaders.md) joining a pin took 2.3 s at p99, and listing a share 6.9 s, against a target of 2.

New figures are from two cores of a machine under a load of 150 to 370, with 5M files. Counts repeat, and times swing by half. **None of this has run on separate machines.**

## What the storm's timeline shows

- **The diff is no cause.** The nodes pull it from second 8 to 12, when all but a dozen of its first 1,425 workers have listed. We had guessed that it took the listings' cores.
- The nodes spend 51 CPU-s in the first five seconds, but are full only in the first three. The tail after that is calls in turn.
- On own machines the nodes are mostly idle, and the slowest listing still takes 5.5 s. At most 2.4 of those are waits for the site.

## The floor

| | Count | Seconds |
|---|---|---|
| Cold entries: 90M are listed, and [a model](listings.md) has 24M to 29M distinct | 1.3 µs each at best here, so 31 CPU-s or more | 1.3 on 24 whole cores; **2.4** on the 13 that hosts and tunnels left |
| Pins | 2.3 CPU-s for 1,500 joins, with their callers | 0.2 |
| The largest share, at its worker | 200,000 entries are 5,700 directories, each with two requests in turn. A typical one took 362 µs on own machines | **2.1** |

So on those machines both the cold reads and the largest share need more than 2 s. The two can overlap, and hardly did.

## A walk is fetched ahead, in its direction

A trace showed that the job waited for 24 of 28 calls, although calls were meant to start early. A walk with a stack takes a directory's last subdirectory first, and the node sent the first.
So the job missed before it had used half of a reply, which was the sign for the next call.

| A mount walks 560,000 cold entries in 14,000 directories | Calls; those made at a miss | Entries with attributes | The view's wait, ms |
|---|---|---|---|
| Before | 28; 24 | 23,000 | 842, 690, 675 |
| Calls follow each other without a miss (one run) | Over 50; most. They spent the credit, and misses got 256 entries | | 1,671, under more load |
| That, leaving credit for a miss (one run) | 40; 30 | 23,000 | 2,118, under more load |
| And the request names the walk's direction (one run) | 22; 5 | 23,000 | 107 |
| And calls stay small until 2,048 entries are listed (kept) | 25; 8 or 9 | 5,900 | **138, 78, 89** |

The first and last rows ran in turn, and both brought 560,601 entries. With 98,000 entries the wait fell from 174, 178 and 181 ms to 135, 97 and 91.
The walks' own times are within the noise, since all processes shared the two cores: 2.5, 2.3 and 4.1 s before, and 2.8, 1.8 and 2.8 after.

Fetching ahead gains nothing without the direction. A walk in random order still waits. The small first calls are for the nodes: a mount lists its first 1,024 files with
attributes, and by then the budget could have brought 22,000 entries in that form, at 2.3 times the bytes.

The cost: a walk that stops early has fetched up to 16 times what it listed and one call more, within the credit and a quarter of the cache. Reaching to the walk's top in a cache of 4 MiB
brought up to 62% more than was listed, so small caches keep the old scope (15%; 20% before).

## Spare processors

Two loads for each core kept every processor busy, so each step of a pin waited for Go's scheduler, as [misses did at the source](first-seconds.md). Nodes now have two spare processors, and one turn for each core.

| A node on one core, beside six cold listings; three runs in turn | A new pin, ms: median; 90% | A lookup, ms: median | The listings, s |
|---|---|---|---|
| Before | 279, 303, 266; 521, 484, 361 | 92, 90, 106 | 10.1, 8.9, 7.9 |
| After | **16, 50, 27**; 219, 180, 202 | **6, 9, 8** | 8.6, 11.6, 11.4 |

The listings were slower in two runs of three. The probes, which call again 30 ms after each answer, must have made about three times as many calls. That and the noise weren't told apart.
A catalog that isn't in the page cache now has half as many reads in flight, which wasn't timed.

## A cold entry is as dear as before

Loading blocks is 33% of it, zstd 18%, Pebble's steps 12%, the page builder 8% and the caches of pages 8%. Not built: loading a call's directories in key order, since the block
cache already shares those loads; Huffman coding without matches, for 9% at most; and dividing the nodes by ranges of inodes, which by arithmetic gains little at full size.
Only stored packs, which are a new format, or mirrors would halve it.

## Lookups all over a huge tree

Each miss brought a page. Lookups may now bring one cache's worth of entries, and after that 16 for each lookup. Otherwise they ask for the one name.

| Shuffled `lstat` in 2M files or so, with 8 MiB for listings | Bytes from the node | Its CPU, µs |
|---|---|---|
| Before | 10,490 | 638, 777 |
| After | **800** | 507, 497, 553 |

The target of 50 µs is missed. A quarter of what is left is the lookup, and a tenth pages. The rest is gRPC and waking threads for a lone caller on a contended core.
That needs names in batches, which one thread's `lstat` can't give.
