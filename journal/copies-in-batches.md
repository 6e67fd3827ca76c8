# Copies, in batches

**Problem.** With thirty similar environments the link carries little, and the cores fill. At e58bbfc4 a copied block cost the stores 2.2 ms on separate machines, and the source 240 µs.
The targets were 200 and 40 µs, and 12 CPU-seconds for a fill of 1.4 GB. **All three are missed.** A third to two fifths is gone, and none of it has run on separate machines.

## What it costs now

`BenchmarkFills` hydrates one environment of 280 MB and reads it, and then eight similar ones at once, of whose bytes 13% are new. So the figures include those bytes, the second copies and one read of everything.
All ran on four cores of a busy machine, with the stores on tmpfs, in turn. "Before" is e3976d12, and both were asked in inode order.

| µs of CPU for a block | Source: before | Now | Stores: before | Now |
|---|---|---|---|---|
| Similar, 3 stores | 142, 147, 151 | **96, 107, 102** | 388, 387, 414 | **286, 391, 293** |
| Similar, 16 stores | 165, 155 | **105, 104** | 843, 788 | **457, 471** |
| New, 3 stores | 238, 220, 230 | 212, 210, 196 | 360, 310, 328 | 274, 265, 248 |
| New, 16 stores | 277, 273 | 216, 220 | 801, 771 | 555, 602 |

With 16 stores the eight took 20.3 and 18.8 s, and now 11.6 and 11.7. A fill of 1.4 GB through three stores cost the source 9.1 CPU-s and the stores 14.3, and now 7.3 and 9.7, in one run each. The front isn't in that.

One burst of 30 mounts with 1M files and five environments, on those cores: p99 was 70.5 s with Similar and 57.1 with Mixed. e58bbfc4 took 82.0 with Similar, though its median job was faster, 35 s against 50. That had plans and other changes too.

## Which copies are made

| Design | Why not, or why |
|---|---|
| **Real copies of all that a fill brings** (kept) | Nothing counts references, and the disks' format stays |
| Real copies of only what a job reads | A front takes its whole region into memory and the kernel, and the job then reads without a call that could sync anything. So the front is the reader. Copying file by file would save the unread half, and put two syncs before each of 20,000 serial reads. Not built |
| Files share bytes | It would save two writes and a hop of the stores' cost. But a copy and its original have different stores, so eviction, repair, evacuation and retirement would count references across stores. Not built |
| A manifest: the source walks the subtree, and sends unasked | The stores already ask in thousands, and the queue that takes their requests is what shares the link. A walk saves only look-ups, which listing by directory also does. So the referral stays, as the record of which a batch is made, and serves a single waited read too. Not built |

## What each change gains

The times were too noisy to run each alone, so these are counts, and shares of profiles.

| Change | By itself |
|---|---|
| **Blocks gather by the store that a step calls** (`store/gather.go`): the look, the original's read and the put | With 10 stores a call has 52, 19 and 18 blocks. The stores' cost fell from 1,642 to 1,123 µs in one pair of runs, together with the next row. With 3 stores, nothing |
| **The original's holder sends its digest**, and remembers it | Unpacking and BLAKE3 happen once for all copies. They were about 80 µs of each on full cores |
| **A store copies an original that it has**, without a call | 278 to 262 µs with 3 stores, which is within the noise |
| **The source keeps its catalog readers** for 0.1 s, and remembers the originals' permissions | Look-ups fell from 38 to 29% of its CPU. We expected more: a seek costs much the same in a reader that is open |
| **It lists a directory at the second look-up there**, and fills go in inode order | 29 to 20% |
| **Replies to prefetch wait 10 ms** for more, while the link has room | No gain shown with 3 stores: sending was 5.5%, and then 5.7 |
| **Copies use up no allowance** | Found by reading. A user's look-ahead had 12 GiB, charged in full when asked for, and 27 environments are 38 GB. Two thirds of them would have ranked as streams. Not timed |
| The synthetic source no longer writes its counts for each read | All readers waited in one line for that write. Not timed, since it needs many cores |

**A wrong rig.** With 24 stores on four full cores, batches gained almost nothing: 2.7 ms became 2.3, with 4 to 6 blocks in a call. A batch is the rate between two stores times the wait, and that rig moved under 3 blocks a second
between two. The full storm needs about 65. The same arithmetic says that one environment over 56 stores is 14 blocks for each pair, so a plain fill's calls stay small there.

## What stands in the way

| The source's 90 to 100 µs | % | The stores' 260 to 470 µs |
|---|---|---|
| Compressing the new bytes | 22 | No part is over a fifth. A block of about 15 KB on the wire makes up to three hops in TLS, and two writes |
| Look-ups: large files, and each directory's first two | 20 | Writing and indexing take 16 to 19%, and the index's reads 4 to 10% |
| Making the synthetic bytes, and counting them | 15 | Each read from the disk opens its segment: 5% with 3 stores |
| BLAKE3 | 12 | Among 16 stores, gRPC's transport takes a quarter |
| The queue; the table of contents; sending | 6; 5; 5 | |

Reading and hashing alone are about 25 µs here. Real copies won't go much under 200 µs on this machine, so the next step for the stores is to share bytes.
For new data, S2 is half of the source's cost, and first touches of memory are an eighth of the stores'.

## The diff beside a fill

Nothing was changed, since [neither starves](first-seconds.md). On a source of one core, the fill took 8.0 s alone and 7.1 beside a diff of 3M changes. The diff took 29.7 s alone and 42.3 beside it. Those are single runs.

## Tests

`TestABatchRunsWhenItsFirstItemHasLingered` went with `admit.Batch`, and `TestWhenABatchIsDue` covers the same. `TestACopyThatWasReadOutlivesItsOriginalTheLinkAndThePower` is the promise for copies.

`TestStalledReaderHoldsUpNobodyAndLittleMemory` counted 193 reads for 192 blocks on starved cores, in 6 runs of 10. We suspected a block that crossed twice. But each time the extra read was of one byte, and no block was fetched again:
the store's pings were late, so it asked for the file's map, and the source reads a byte to check that. The rig no longer counts that as a block's read.
