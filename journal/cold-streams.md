# A cold stream's CPU, and its share of the link

The targets were half of a cold stream's 13.5 CPU-seconds a GB; 95% of the link for noise and 150% for text; and 100 ms at p99 for a small
file on a full link. **The CPU target is missed. The others are met by the link alone, but not through a mount on one machine's disk.**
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
copies of 2 MiB, and not small copies among many stores. Readers' calls to stores still use HTTP/2, since a worker's connections mustn't grow with the stores.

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
virtual cores. Not built: direct calls for readers' streams, worth about 1 s a GB; and writing frames without first copying them to an aligned buffer.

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

**Many streams** are limited by the disk that the three stores share. It synced 1.85 GB/s, and each byte is written twice, so it can sustain 74% of the link.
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
