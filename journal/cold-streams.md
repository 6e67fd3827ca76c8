# A cold stream's CPU, and its share of the link

The targets were half of a cold stream's 13.5 CPU-seconds a GB; 95% of the link for noise and 150% for text; and 100 ms at p99 for a small
file on a full link. **All are missed through a mount on one machine's disk: the CPU and text by far, the others narrowly.** The link alone meets all but the first.
[The second round](#the-second-round) has today's figures.
Figures are from a quiet 32-core virtual machine whose speed varied between sittings, so compare only within a table.

## The roofline of a hop

`BenchmarkHop` in `internal/rpc/wire`: CPU seconds a GB at both ends, over loopback, six runs.

| | s/GB |
|---|---|
| AES-GCM, sealing and opening | 0.55 to 0.73 |
| Plain TCP | 0.98 to 1.11 |
| So the least for TLS | about 1.6 |
| gRPC, with our pool and batched writes | 2.6 to 3.1 |
| **Direct calls** | 1.7 to 2.0 |

gRPC cuts each message into HTTP/2 frames of 16 KiB, with no setting for it, and passes each from one goroutine to another. A direct call has a TLS
connection to itself, and its caller reads and writes whole messages. It is a `grpc.ClientConnInterface` on the same port, so services,
generated clients and access rules are unchanged. It costs a connection for each running call, so it carries the link's lanes and second
copies of 2 MiB, and not small copies among many stores. Readers' calls to stores stayed on HTTP/2 in this round, since a worker's connections mustn't grow with the stores.

With two copies a byte makes three hops (4.8), is written twice and made once (about 1.4), and passes the emulator's two sockets (2 at least) and the
reader's check or FUSE (0.7). That is about 9 s a GB on this machine, so 7 can't be reached with the emulator and the second copy counted.

## Attempts

`BenchmarkColdStream` in `internal/source/link`: 2 GB of noise, three stores, a library client. It counts the second copies, which finish after the
read, and six seconds of the stores' idling. That is why the stores' figure is above the 5.4 of [streams.md](streams.md).

| s/GB | Source | Stores | Client | Emulator |
|---|---|---|---|---|
| All over HTTP/2 (1964417), three runs | 2.8 | 13.4, 13.5 and 18.7 | 3.4 to 4.4 | 3.1 |
| 1 and 2. Direct lanes; direct second copies, sent from where they lie (b07e720), in turn with those | 2.8 | 10.4, 10.9 and 12.9 | 3.3 to 3.4 | 3.1 |
| 3. Second copies read and received in pooled buffers (ae1a4c3), with later changes, in another sitting | 2.3 and 2.5 | 8.3 and 9.0 | 2.9 and 3.1 | 2.7 and 2.9 |

The first two weren't measured apart. In the last sitting the unchanged emulator was 9% cheaper too, so the third gains about a tenth, and one profiled run on a
slower machine showed no gain (10.9). In all, the stores cost about 30% less and the whole about a fifth less. I expected the source to gain from direct lanes, and it didn't: HTTP/2's cost
is at the receiver.

What remains in the stores: receiving from the link 22%, sending to the reader 16%, writing 12%, sending copies 12%, receiving them 9%, reading them back
from disk 5%. Across those, copies in memory take 14%, the cipher 14%, page faults 7%, and sleeping and waking threads about 18%, which is dear on
virtual cores. Not built: writing frames without first copying them to an aligned buffer.

## The link's queue

A small file on a full link waits in the queue that the window keeps. `BenchmarkFullLink` at 10 Gb/s used 99% of the link in every row.

| The window aims at | Small file, p99, ms |
|---|---|
| 15 ms of queue, and grows by half when it sees none | 123 |
| That, but not while the mean delay is high | 104, 114 and 125 |
| 15 ms, and grows by a fifth | 87, 101 and 103 |
| 7.5 ms, and grows by a fifth | 88, 89 and 90 |
| **10 ms, and grows by half, but not in the gap that its own probe made** (639bab8) | 92 |

Growing by a fifth would have slowed every ramp. Probes now come every 5 s, not 10, so that a shorter route is noticed; they cost 0.9% of the link.

## Through mounts

`bench streams big`, one run each, in turn. 0640bcf's runs on tmpfs and both runs of `streams` on disk had cores withheld by the host.

| | 0640bcf, disk | 639bab8, disk | 0640bcf, tmpfs | 639bab8, tmpfs |
|---|---|---|---|---|
| Eight streams, useful share | 42% | 69% | 89% | **97%** |
| A small file's read beside them, p99 | 233 ms | 174 ms | 168 ms | **95 ms** |
| The same with its lookups | 250 ms | 191 ms | 182 ms | 111 ms |
| One stream: noise; text | 72%; 77% | 78%; 75% | 71%; 70% | 79%; 68% |

The first run of `streams` on a fresh disk got 42 to 46% in each of three sittings, whatever the commit, so the first column understates 0640bcf.

**Many streams** are limited by the disk that the three stores share. It synced 1.85 GB/s at best. I took each byte to be written twice, but `bench` keeps one copy.
A small file's sync waits behind the 24 MiB that twelve bulk writers have in its queue.

| On disk, one run each | Share of the link | Small read, p99 | First 4 MiB, p50 |
|---|---|---|---|
| Four writers of 2 MiB a store, as kept; the sitting's first run | 46% | 220 ms | 168 ms |
| Two writers of 1 MiB | 76% | 119 ms | 128 ms |
| Second copies rest five times as long | 73% | 155 ms | 227 ms |
| Four writers of 512 KiB | 59% | 89 ms | 11 s |

Two writers of 1 MiB look best here, but two writers [cost a fifth of the rate](streams.md) when tried before, and a store with a disk to itself needs the depth.
One run didn't justify the change. The 11 s were a fault: a batch of 512 KiB holds one block, and the floor for bulk writes always took it. Stores of under 65 MiB have
such batches, and now have no floor.

**One stream** is no faster on tmpfs, and the link alone gives it 96% for noise and 244% for text. So its limit is past the stores, in the one reading thread's
0.7 s a GB in the kernel. [streams.md](streams.md) has that profile, and the read-ahead sizes, the pushing process and the unpacking lead that were tried.

## The second round

Linux 6.18, one copy on one virtual disk. Untouched memory is so slow on such a machine that its first two runs of `big` got 10 and 25% of the link.
Later sittings touched 64 GiB or more beforehand. `bench big:1M streams:1M`, three alternating runs:

| | 0640bcf | 5b86b59 | Target |
|---|---|---|---|
| One stream of noise, share of the link | 68, 72, 67% | 93, 90, 92% | 95% |
| Of text | 73, 74, 72% | 83, 84, 81% | 150% |
| CPU for a GB of noise: source | 2.3, 2.2, 2.3 s | 2.0, 2.0, 2.0 s | |
| Stores | 5.5, 5.3, 5.6 s | 3.9, 4.1, 4.0 s | |
| Agent | 3.0, 3.0, 3.2 s | 2.0, 2.2, 2.1 s | |
| All three | 10.8, 10.5, 11.2 s | 8.0, 8.3, 8.1 s | 7 s, or 5.6 s by the ratio to 13.5 |
| Eight streams, bytes read | 95, 88, 83% | 91, 92, 90% | 95% |
| Their bytes on the link | 93, 85, 80% | 94, 95, 94% | |
| A small file's read beside them, p50 | 105, 103, 101 ms | 81, 82, 83 ms | |
| p99 | 140, 149, 149 ms | 106, 111, 93 ms | 100 ms |
| p99 with its lookups | 149, 155, 152 ms | 112, 111, 102 ms | |

We had suspected a regression in text, since the first release's manual says 100%. That release gets 73% here. Before the worker lingered (below), we got 58 to 64%
for text and 59 to 69% for noise, in other sittings. So there was a smaller one, probably from when the old loop's lingering was removed.

### One stream

**The roofline.** On Linux 6.18 the kernel asks for 128 KiB at a time, whatever the program reads; on 7.3 a read of 1 MiB is one request.
`dd` read what the agent had in memory at these shares of the link, twice each, with a worker that slept between requests:

| `read_ahead_kb` | Noise | Text |
|---|---|---|
| 128, as kept | 118, 114% | 99, 99% |
| 256 | 154, 158% | 145, 145% |
| 1,024 | 208, 214% | 161, 177% |

So text can't reach 150% at 128 KiB. For noise the link is the limit: with 1,024 KiB, or four readers, a cold 8 GB got 94 to 95%, ramp included.

**The profile.** A throwaway build timed the view's side of `bench big`. It took 25 µs of each request's 165, and for noise under 2% of the time went to waiting for blocks.
The reading thread was in the kernel for 43% of the time (a third of its process's CPU is adding pages to the cache), and the worker ran for about 30%. So the
two took turns, where I had expected a pipeline. I had also blamed the stores' latency, and wider windows showed that it wasn't that.

| Cold, one run for each figure | Reader | Noise | Text |
|---|---|---|---|
| Before | `bench`; `dd` | 63%; 75% | 64%; 73% |
| A near window of 64 MiB and a far one of 512 | `bench` | 62% | 61% |
| `read_ahead_kb` 256 | `dd` | 94% | 100% |
| `read_ahead_kb` 1,024 | `dd` | 94% | 115% |
| That and the wider windows | `dd` | 95% | 102% |
| The worker polls for 200 µs after a reply, and yields meanwhile | `bench` | 90% | 77% |
| **The same without yielding** (kept in 5b86b59, with a back-off) | `bench`; `dd` | 92 and 88%; 94% | 82 and 88%; 92% |
| Four readers, without polling | `bench parts` | 94, 94% | 97, 122% |

Polling costs the agent 0.1 to 0.25 s a GB. It begins after 8 MiB in a row of one file, and only while a quarter of the machine's cores are idle, so a burst doesn't pay for it.
It gained nothing for [small files](lean-mount.md#idle-cores), whose reader has nothing to do while it waits. A larger read-ahead is better for streams, but it also sets what a fault in a mapping pulls:
512 KiB [broke that bound](fuse-requests.md#the-kernels-read-ahead), and HDF5 rows have under 5% to spare. The cost of 256 KiB there wasn't measured.

### CPU

A byte with one copy makes two TLS hops (3.2 s a GB), and is made, written to disk and copied into the page cache (about 1). So the roofline is about 4.2 s.
Beside the cipher, each end of a hop copies it three times: twice around crypto/tls, and once in the socket. A store copies it twice more, out of the message and into the
disk's buffer, and the agent three times: into its cache, the reply and the page cache. That is 17 copies, and HTTP/2 between store and agent made it 19.

| Change | Gain by itself |
|---|---|
| Bulk writes gather into fuller batches (9b67b8b) | 4% of the stores in `BenchmarkColdStream`, which is within its noise |
| Sockets are read and written by raw system calls (9b6c506) | None seen there: 7.8 s before, 7.9 after |
| A fast stream's reads are direct calls (2f77d6c), in steps of whole stripes (5561688) | Not measured apart, but they are what is left to explain the next row |
| All of them, in `bench big`, two pairs | Source 2.2 to 2.0 s; stores 4.9 and 5.0 to 4.2 and 4.1; agent 3.0 to 1.9 |

Only what a store sends one reader beyond 8 MiB a second goes direct, in at most eight calls. So connections are bounded by bandwidth, and not by workers times stores.

| Share of each one's CPU afterwards | Source | Stores | Agent |
|---|---|---|---|
| The cipher | 17% | 16% | 16% |
| `read` and `write`: sockets, disk, FUSE | 28% | 25% | 29% |
| Copies in user space | 8% | 14% | 13% |
| The runtime's scheduler, with its sleeps and wake-ups | 15% | 16% | 10% |
| Making the bytes; syncs; page faults | 11% | 3% | 5% |

No part is over a fifth but the kernel's. With two copies, `BenchmarkColdStream` gave 9.9 and 10.1 s for the source and stores. A tenth of the stores' share there is page faults, as their heaps first grow.
Left untried: TLS in the kernel, which this one lacks; and reusing frames' memory, which needs counted references through the caches.

### The disk

**The roofline.** A throwaway program wrote with `O_DIRECT` and synced each write, beside a small synced append. Four runs in one sitting, the last two while the host was busier:

| Writers × write | Pages | GB/s | The append, p50 in ms |
|---|---|---|---|
| 12 × 2 MiB | Small | 1.8, 1.8, 1.3, 1.1 | 9, 7, 19, 19 |
| 12 × 2 MiB | Huge | 3.5, 3.4, 2.7, 1.9 | 4, 4, 8, 12 |
| The same into space from `fallocate` | Huge | 3.5, 3.1, 2.7, 1.9 | 4, 4, 9, 12 |
| 12 × 256 KiB | Huge | 1.8, 1.8, 1.2, 1.1 | 1, 1, 3, 3 |
| 3 × 2 MiB | Huge | 3.2, 3.4, 2.0, 1.8 | 2, 1, 3, 3 |

The device takes 254 segments in a request, and scattered small pages are one each. So a buffer of one huge page doubles the rate, to twice the link's. Three writers
do nearly as well as twelve, with a third of the wait. Overwriting in place of appending saved the small write about 1 ms, and wasn't built.

| `bench streams`, one sitting | Bytes read | Small read, p99 | The device's mean write |
|---|---|---|---|
| Before | 78% | 127 ms | 3.7 ms |
| Huge pages (5773d14) and gathering, with the changes for CPU | 91, 81% | 126, 145 ms | 1.6, 3.1 ms |
| **And fewer writers while batches queue in the device** (5a9db56) | 85, 91% | 120, 104 ms | 0.9, 0.8 ms |

In an earlier sitting huge pages alone changed nothing (80% and 137 ms before, 81% and 146 ms after), which I hadn't expected. A fixed two writers had starved a disk that needs depth,
so the number now follows each full batch's time against the best of late. Waited blocks ignore it.

A small file needs 60 ms for the round trip, 8 in the hops and 10 in the link's queue, and its median is now 4 ms over that. Its p99 is the second worst of 100 reads,
and the device by itself kept an append waiting for up to 28 ms behind three writers. The streams now fill 94 to 95% of the link. Bytes read lag that by three points, which wasn't traced.
