# Compress once on the way

## The problem

Over half of a first burst was the fill. A busy source sent S2, and the stores turned all 1.4 GB into zstd before they answered, though half is never read. A crowd's packs were then
recoded again. The source, stores and front took 26 CPU-seconds, against a limit of 5.8 and a target of 12.

**The stores' part has about halved. The sum fell by a third, which scales to 17 or 18 s, so the target is missed.** No answer was wrong in any run.

All figures are from four cores of a virtual machine with a load of 60 to 200, on which fixed work took 1.2 to 2.8 times its usual CPU time. So they compare only within a row or a pair, and **none says what a quiet
machine's wall time is**. The stores were on tmpfs.

## Codecs, on real files

Every third block of a conda-forge environment of 1.0 GB. Times are ns a byte, the better of two passes.

| | Ratio | To pack | To unpack |
|---|---|---|---|
| **zstd's fastest level** | 2.84 | 6.3 | 1.51 |
| **S2** | 2.18 | 2.05 | 0.79 |
| S2's better level | 2.39 | 4.8 | 0.88 |
| MinLZ: its quickest level; the next; the third | 1.91; 2.27; 2.51 | 1.26; 2.08; 3.78 | 0.49; 0.69; 0.91 |
| LZ4; **with a search** | 2.18; 2.44 | 4.1; 12.0 | 0.37; 0.43 |
| A [joint](joints.md) of 4 MiB, in path order | 3.42 | Over 11 | 1.56 |

## On the link and on disk

| Option | For a fill of 1.4 GB | |
|---|---|---|
| zstd the whole way | 8.8 CPU-s at the source in place of 2.9, and 22 cores to fill 10 Gb/s | No |
| S2 the whole way | 30% more bytes on a link that is the limit | No |
| LZ4 the whole way | 2.9 s more at the source, for 0.3 s less at each follower | No: every job waits for the fill |
| MinLZ in place of S2 | Its middle level saves 4% of the bytes. Its quickest saves the source 1.1 s, and its 14% more bytes cost about as much on three hops | Not worth another stored format |
| **The source's mix, kept as it came** | zstd as far as its cores allow, and otherwise S2 | **Kept** |

The first four are arithmetic from the table. For the last, `warm` took that environment to three stores with two copies, once each:

| Link | Program | Seconds | MB on the link | MB stored | CPU-s: source; stores |
|---|---|---|---|---|---|
| 10 Gb/s | e58bbfc4 | 7.2 | 452 | 769 | 9.0; 15.6 |
| | Kept | 4.9 | 457 | 949 | 8.0; 7.8 |
| 1 Gb/s | e58bbfc4 | 7.0 | 452 | 768 | 8.8; 15.3 |
| | Kept | 6.5 | 442 | 922 | 10.3; 9.8 |
| 200 Mb/s | e58bbfc4 | 14.7 | 355 | 755 | 15.2; 12.7 |
| | Kept | 14.9 | 356 | 757 | 15.8; 12.8 |

Only at 200 Mb/s was the link the limit, and there nothing changes. Elsewhere the stores need up to 23% more room for such files. A light frame of a file over 64 MiB was stored uncompressed, and now takes less.

**Recoding on disk wasn't built.** For what was read, which is half of a fill, it would give back a tenth of the fill's room, and cost 5 CPU-seconds for each copy. Readers would then unpack for twice as long.
It would also change the lengths that labels of evacuated frames count, and need a second writer of blocks that are being read. Packs get the saving in bytes where it matters.

## Packs

| For a follower of 700 MB, from the table | MB | To unpack, s | At 150 MB/s | To make from S2, CPU-s |
|---|---|---|---|---|
| S2, as stored | 321 | 0.55 | 2.1 | 0 |
| zstd | 246 | 1.06 | 1.6 | 5 |
| LZ4 with a search | 287 | 0.30 | 1.9 | 9 |
| Joints | 205 | 1.09 | 1.4 | Over 8 |

So a slow network gets zstd, whatever the crowd. On a fast one, LZ4 saves a follower 0.3 s against S2 and 0.7 against zstd, which repays the stores from 14 to 27 followers. A smaller crowd gets the frames as they are stored, so
nothing is recoded on its first burst's path. A large crowd's packs are still made on that path, since they are wanted just then. A store keeps what it has recoded, as before, but not through a restart.
It gathers the frames again each minute, since eviction must see the reads, and a frame may have been mended.

**Telling the networks apart.** `joints.md` took the crowd for a stand-in, because a starved receiver looks like a slow network. TCP's delivery rate at the store doesn't. With four mounts on those overloaded cores:

| MB/s, as each pack was sent | Tenth | Quarter | Median | Three quarters | Nine tenths |
|---|---|---|---|---|---|
| Loopback | 1,194 | 1,925 | 2,910 | 5,846 | 10,913 |
| All traffic through one `tbf` of 250 MB/s | 6 | 16 | 24 | 33 | 55 |

A store counts packs on each side of 400 MB/s. In a burst on each network, the stores then spent nothing on recoding, and 4.2 CPU-s. That was with BBR; no real network, tunnel or other congestion control was tried.
A fast network that many flows fill counts as slow, and bytes are then its limit too.

**Joints are deleted.** They save a sixth of zstd's bytes, or 0.25 s where a worker has a slow machine to itself. The full storm's p99 was level without them ([overlap](overlap.md)), and a loader wants frames that unpack one by one.
They weren't timed in a burst again. If eight mounts on a machine come to wait for its network, their loss costs up to 1.8 s there. Commit 08a4180a has them.

**Huge pages are deleted.** Two agents spent 3.4, 3.9 and 2.6 CPU-s in page faults with them, and 1.5, 1.3 and 1.0 without, in turn. Their unpacking took 1.2 to 1.3 s in all six runs. This host seems to supply each huge page anew, as in
[follower-cpu](follower-cpu.md). [stride](stride.md) found the gain on another to be 0.1 s.

## The rest of the fill

One mount with look-ahead, 5M files and no diff, from its launch until it has the shared files. The front is its agent, without the threads that answer the kernel.

| CPU-s, in turn | Source | Stores | Front | Sum, over e58bbfc4's |
|---|---|---|---|---|
| e58bbfc4 | 10.9, 10.6, 21.9 | 31.2, 30.4, 58.1 | 4.1, 3.7, 6.9 | |
| 0945da37, with the loader and credits too | 10.0, 11.0, 21.5 | 16.3, 18.0, 39.1 | 3.1, 3.4, 6.8 | 0.64, 0.72, 0.78 |

The load was higher in each of the second row's runs. Three smaller changes followed the keeping of frames. Each row adds to the one before, and has two runs:

| | The stores' CPU over the source's compressing | In HTTP/2's loops, the same | Puts |
|---|---|---|---|
| Frames kept | 3.49, 3.42 | 0.88, 0.87 | 5,838; 6,350 |
| Second copies go direct once they come fast | 3.85, 3.36 | 0.88, 0.67 | 6,175; 6,056 |
| They gather for 3 ms at any size, and a writer looks up no block of an empty group | 3.93, 3.31 | 0.91, 0.69 | 4,626; 4,108 |
| A fill's reads go direct, as a stream's do | 3.65, 3.22 | 0.58, 0.58 | 4,050; 4,121 |

We had guessed a fifth from those. **In the sum it is within the noise.** They are kept for the counts: a third fewer puts, and a third less in HTTP/2. The front's time in HTTP/2 fell from 0.8 s to 0.5.
This fill was so slow that copies barely passed the rate from which they go direct.

## What stands in the way

The last of those runs, in CPU-s:

| Stores, 12.8 | | Source, 8.4 | | Front, 2.8 | |
|---|---|---|---|---|---|
| Second copies: sending and receiving | 3.0 | Compressing | 3.9 | Receiving and keeping | 1.5 |
| Writing: the index 0.9, tmpfs 0.9, the rest 1.0 | 2.8 | Finding files in the catalog | 1.2 | Unpacking | 0.8 |
| Receiving from the link | 2.1 | Sending | 1.2 | The rest | 0.5 |
| Answering the front | 1.7 | Reading, queueing and the rest | 2.1 | | |
| Scheduling, stacks and the collector | 1.8 | | | | |
| The rest | 1.4 | | | | |

No part of the stores' is large, and the cipher and sockets are under a quarter of it. The rest is paid for each block and each small batch: a message, a write, an index batch, a put and their wake-ups.
Reaching 12 takes carrying a run of blocks as one buffer from socket to disk to socket, or a fill that leaves out the unread half.

## Tests

The tests of resealing in `store/link`, and `TestABusyStoreIsLeftNoCompressing`, went with their mechanism. Two now require that a light frame is checked and handed on unchanged.
Three tests of joints in `reader/memory` and the one of huge pages went too. The test of the synthetic text's ratio makes its own stream, with the same bounds.
