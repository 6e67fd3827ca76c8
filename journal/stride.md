# A mount's CPU, again: a codec without branches, huge pages, and pushed pages

## The problem

With 60 mounts on a quiet 32-core machine, an agent and its reader took 5.6 to 5.9 CPU-seconds, and the job p99 was 16 s. The targets are 3.5 and 10.
**Both are missed, by far.** This entry has where the time goes, two small gains, and a redesign that gained nothing.

## Where it goes

One run of c593eaaa, from each process's CPU at every second. The machine has AMD EPYC cores, on which the same work takes about twice as long as on the shared Xeon below.

| Seconds | What fills the cores |
|---|---|
| 0 to 1 | Mounting and listing 13 cores; the diff 15 |
| 1 to 3 | Hydration. The stores take 10 to 14 cores, mostly to turn S2 into zstd, and the source 6. No file is read |
| 3 to 14 | 105,000 files a second: agents 17 cores, readers 10, stores 2.5, catalog nodes 1, idle 2 |
| 14 to 16.5 | The last jobs' first reads, beside the others' streams |

| CPU-s in all | Agents: user; kernel | Readers | Stores | Source and link | Catalog nodes |
|---|---|---|---|---|---|
| | 121; 100 | 116 | 73 | 32 | 21 |

By `perf` on "the rig", which is eight mounts on four cores of the shared machine with the packs ready, in ms for one follower. It already has the new codec.

| Reader: new pages; names; copying and checking; the rest | FUSE calls | Unpacking | TLS and sockets, both ways | Hashes and signatures | Faults in packs' memory | Names and policies | The rest |
|---|---|---|---|---|---|---|---|
| 350; 540; 170; 230 | 420 | 270 | 380 | 195 | 190 | 250 | 300 |

**The roofline.** Readers and the agents' kernel time are 3.6 s a mount on the quiet machine, so an agent with no code of its own would still miss 3.5. With the site's 126 s that
makes 10.7 s of all 32 cores. Only a kernel that gives FUSE large folios, or wakes the agent on the reader's core, changes much of that.

## A codec without branches

It has since [given way to LZ4](pack-codecs.md#stride-against-lz4). Commit ca881442 has it, in `model/block/stride`.

LZ4's decoder chooses among several paths for each repeat, and source code makes those choices unpredictable. In our codec, *stride*, nearly every step copies 16 and 32 bytes whatever it needs, and advances by less.
No library that we know has such a format in Go. Figures are the ratio, then ns a byte to pack and to unpack, on one core of the shared machine. The real files are samples of a PyTorch environment.

| | Synthetic text | `.py` and `.pyc` | Libraries |
|---|---|---|---|
| zstd, as stored | 2.80; 7; 1.18 | 2.89; 9; 1.47 | 3.27; 6; 0.99 |
| LZ4 with a search | 2.24; 11; 0.48 | 2.56; 12; 0.57 | 2.71; 12; 0.40 |
| Stride, with any repeat | 2.21; 12; 0.21 | 2.44; 12; 0.38 | 2.53; 16; 0.31 |
| **With no short repeat from within 64 bytes** | 2.21; 15; 0.20 | 2.37; 14; 0.29 | 2.47; 12; 0.22 |
| From within 256 | 2.18; 12; 0.20 | 2.27; 13; 0.26 | 2.40; 15; 0.22 |
| A greedy packer ("Try a greedy packer for crowds") | 2.07; 6; 0.23 | 2.23; 6; 0.27 | 2.30; 6; 0.23 |

**Synthetic text would have flattered the first version.** On real files it gained a fifth, since a sixth of their repeats are near, and a core stalls on reading what it has just written.
The price is 8 to 10% more bytes than LZ4 on real files. The greedy packer would save the stores about what its bytes cost 60 workers, so it wasn't kept.

A joint in this format would need entropy coding to come near zstd's ratio. We estimate half of zstd's time for 8% more bytes, where networks are the limit too, and didn't build it.

## Huge pages

They have [since gone](compress-once.md#packs).

An agent now asks for huge pages around the memory into which it receives. Copying packs there, with the faults, fell from 190 ms to 90 on the rig.
`follower-cpu.md` had found them four times dearer, on a host that supplied each anew. Such a host would lose again, and a machine with fragmented memory may stall to compact it. Neither was measured now.

Both changes together, with 60 mounts on the quiet machine, in alternate runs. In the first sitting its host was busy, so the agent's CPU over its reader's says most.

| | CPU-s a mount | Agent over reader | Job p99, s |
|---|---|---|---|
| Without them | 7.2, 6.8, 6.5 | 1.78, 1.86, 1.85 | 25.6, 23.2, 20.3 |
| With them | 6.3, 6.5, 6.0 | 1.67, 1.74, 1.72 | 20.0, 21.7, 18.3 |
| Second sitting: c593eaaa | 5.74, 5.89, 5.59 | 1.93, 1.93, 1.91 | 16.5, 17.4, 15.6 |
| With them, and all else since | 5.69, 5.58, 5.57 | 1.74, 1.70, 1.72 | 16.8, 16.0, 15.8 |

The rig's profile had promised a fifth of the agent, and it gave 7%. Beside c593eaaa, whose lab has a reader that is 5% cheaper, **no gain shows in the time**.

With `--variant real`, eight mounts on six shared cores and recoding forced for that small crowd, every answer was right. The agents took 15.0, 9.7 and 9.5 CPU-seconds before, and 10.6, 10.1 and 8.7 with these and other changes.
That is within the machine's noise, so **on real files only the table of codecs shows a gain**. Two samples that the format wasn't tuned on, Python's own library and a system's shared libraries, unpacked 1.6 times as fast
as LZ4, for 7% more bytes. The codec wasn't timed alone on the quiet machine, nor on Arm.

## Pushing pages

The commit "Try NOTIFY_STORE from a runner's lookups" has two designs with fewer requests. CPU is that of reader, agent and runner on the rig, over the samples in three functions whose work is
fixed, since the host's speed changed twofold. Each runner had one thread.

| | Requests a file, estimated | CPU, three runs |
|---|---|---|
| No runner | 3.2 | 8.8, 8.9, 7.8 |
| Today's runner | About 2.4 | 15.9, 10.9, 10.6 |
| A runner that only lists short directories | About 2.4 | 11.4, 9.5, 9.2 |
| A runner that lists and looks up, after which the agent pushes the pages | About 1.3 | 10.5, 8.6, 9.3 |

So on full cores, removing over half of the requests only pays for the second walk of each path. Pushing is a sixth cheaper than today's runner, but wasn't kept for idle cores either. It waits for a page's lock,
which the job's own READ may hold, and an agent that is killed there can't end. It can't come with the answer to a lookup, because the kernel has no inode until the reader has run.

FUSE over io_uring is off in these kernels, by a setting of the whole machine, and wasn't tried. Nor was their `fuse.wake_here`.

## Left

- Four or five of the 60 agents fetch a region, and read from zstd. We put that at 5% of the machine.
- A pack's bytes are copied four times between the socket and the cache. Two could go, for about 2% of a follower.
- The stores' two recodings take about 55 CPU-seconds, by the shared machine's profile. The first holds up every job.
