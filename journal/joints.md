# What a crowd's packs are made of

Joints [went](compress-once.md#packs), and [came back](crowds.md#bytes) for slow networks.

## The problem

In the storm a worker machine's network needs 21 s for its eight mounts, which take 300 MB each where the stores hold 245. On one machine, 60 mounts wait for the cores, and an agent
with its reader should take 3.5 CPU-seconds in place of 5.7. **The bytes fell by 30%. The CPU target is missed, and with it those for 60 mounts and Mixed.**

## Why 300 MB

It is LZ4 and nothing else. In a burst of 60, without streams and regions, a follower took 299 MB. The shared set's 700 MB shrink 2.35 times with LZ4, which makes 298, and 2.86 times as stored.
Of the lists' bytes, 99.7% were read.

## Codecs, on real files

Segments of 4 MiB from conda-forge environments. "Import" is the files that an import of seven scientific libraries opens, in that order. The others are whole environments by path, sampled.
Times are ns a byte on one core of a shared machine, for the import.

| Ratio | Import | Python | PyTorch | R | To pack | To unpack |
|---|---|---|---|---|---|---|
| Frames as stored: zstd's fastest level | 2.74 | 2.77 | 3.35 | 2.54 | 4.8 | 1.07 |
| Frames, zstd's better level | 2.91 | 2.98 | 3.60 | 2.71 | 9.6 | 1.02 |
| Frames, fast LZ4 | 2.11 | 2.15 | | | 2.1 | 0.30 |
| **Frames, LZ4 with a search** | 2.36 | 2.40 | 2.84 | 2.05 | 10.9 | 0.32 |
| One stream of that | 2.45 | 2.55 | 3.08 | 2.04 | 10.0 | 0.31 |
| One stream, S2's better level | 2.51 | 2.68 | | | 4.6 | 0.99 |
| One stream, MinLZ's smallest | 3.03 | 3.29 | | | 42.5 | 1.01 |
| Streams of 256 KiB; 1 MiB, zstd's better level | 2.97; 3.11 | 3.13; 3.32 | | | 10 | 1.0 |
| One stream, zstd's default level | 3.21 | 3.41 | 4.13 | 2.95 | 5.4 | 0.99 |
| **One stream, its better level: a joint** | 3.32 | 3.57 | 4.29 | 3.07 | 11.5 | 0.95 |
| One stream, its best level | 3.59 | 3.87 | | | 45 | 1.07 |

A joint has 29 to 34% fewer bytes than LZ4. The best level would save 8% more, but needs about 0.45 s for a pack on the storm's stores, which is when children leave a parent.

**The benchmark would have flattered it.** Synthetic text was cut from 1 MiB, which a pack has four times over. A shared set of full size now has a corpus of 32 MiB, with which a joint is 1.17 times smaller
than its frames, against 1.21 to 1.29 on real files. 16 MiB gave 1.28. The snapshot's UUID tells the checker which corpus a source has, so older programs can still be measured.
Namespaces under 5M files keep the small corpus, and say nothing about joints.

## On mounts

20,000 real files of 611 MB, eight mounts on four cores, with the packs ready. CPU is an agent's over its reader's, which is about 0.92 s; the host's speed varied too much for seconds. Two runs each.

| Packs | MB a mount | CPU |
|---|---|---|
| As stored | 219 | 2.17, 2.10 |
| LZ4 | 253 | 1.68, 1.62 |
| Joints | 175 | 2.17, 2.02; again 2.30, 2.11 |
| Those, never unpacked ahead | 175 | 2.37, 2.10 |
| With a window of 1 MiB; 256 KiB | 178; 186 | 2.22, 1.98; 2.09, 1.99 |
| At the default level | 183 | 2.15, 2.05 |

We had guessed that a window larger than a core's cache made unpacking slow. It costs 5% at most. One mount with a runner read those files in 1.0 to 1.2 s from joints, and 1.2 to 1.5 s from frames.

With 60 mounts on 32 cores, on a host so busy that only this ratio means anything: LZ4 1.79 to 1.87, fast LZ4 1.89, joints 2.03 and 2.08. On a quiet host the p99 was 15.8 s with LZ4, and 16.8 and 18.5 with fast LZ4,
whose stores saved nothing that showed. Huge pages for packs gave 1.72 and 1.80, which is too little for what they cost in `follower-cpu.md`. The commit "Try packs as one stream" has those switches.

## The choice

So LZ4 is right where cores are short and bytes cheap, and a joint wherever a byte costs a worker more than about 5 ns, in waiting or in CPU. The crowd decides: LZ4 from 20, where it repays the store, and joints from 128.
**That is a stand-in for what the worker lacks.** A worker passes on what it gets, so a whole tree needs one answer, and most packs are made before any follower has measured anything. A starved receiver also looks like a slow network.
The kernel's delivery rate at the stores might tell them apart, and is untried.

The simulator's quarter storm, with 0.305 bytes for each in place of 0.44 and 1 ns more to unpack each, has the median worker's files at 23.1 and 23.5 s in place of 24.2 and 24.5. Its workers then wait for their cores.
**No storm has been run with joints.** The simulator keeps its old constants until one has.

A worker keeps a joint packed, and unpacks it and the next two into reused rooms. One that is unpacked a third time is split into frames, so a reader that jumps about doesn't pay 4 ms for each file.

**Ready packs.** A store used to make each pack anew every minute, for 8 to 17 CPU-seconds a program. It now keeps a recoded pack while it has room. It still gathers the frames, so eviction sees the reads, and the pack is used only if
their checksums are the same. A cold burst gains nothing from that, nor does one after a restart.

## Why the CPU didn't fall

A follower with LZ4 on those real files, in ms:

| Reader | FUSE calls | LZ4 | Receiving: TLS and sockets; page faults; hashes | Passing on | Names and policies | The rest |
|---|---|---|---|---|---|---|
| 970 | 250 | 250 | 95; 70; 80 | 45 | 95 | 165 |

Those are samples, and the agent's add up to two thirds of what the kernel charged it. The first three are the floor's, and 73% of all. At 60 mounts the packs were in LZ4 already, so the study's 46% for zstd wasn't there to gain.
Reusing packs' memory could save half of the page faults, or 2%, and only by dropping packs that late children still want, so it wasn't built. The target needs 39%. Only fewer requests or larger pages in the kernel can give that.

Mixed reads 95,000 files a second, as the plain burst does, until its first jobs are ready at second 11. Their streams then bring 13 GB through the source, link and stores on the same cores, and the rate halves.
Slowing streams while others start would gain about 6 s there. It wasn't built, since it helps only where the site shares its workers' cores.
