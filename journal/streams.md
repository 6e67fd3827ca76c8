# Streams through a mount

The link alone met its targets, and whole reads through a mount didn't. Figures are single runs of `bench` on 18 cores
of a machine whose other cores and disk were in use, unless marked "quiet" (32 cores to itself, on a host with other
tenants). Stage times come from a throwaway build that logged each block in each process.

## Where a read waits

Median milliseconds, at 50bf286. "Busy" is beside eight streams.

| Stage | Small file | Small, busy | First 4 MiB | First 4 MiB, busy |
|---|---|---|---|---|
| View to store | 0.8 | 0.8 | 0.9 | 2.5 |
| The store asks the second holder | 1.2 | 1.3 | 1.3 | 3.4 |
| To the source | 30.8 | 32.8 | 30.8 | 32.8 |
| Its queue | 0.1 | 0.1 | 0.1 | 0.1 |
| Its read (1 ms of disk) | 1.6 | 1.9 | 1.7 | 3.6 |
| To the store | 31.0 | 36.4 | 37.7 | 41.2 |
| Write and sync | 1.1 | 19.9 | 9.4 | **792** |
| To the view | 0.7 | 0.6 | 6.0 | 24.2 |

A file's first 4 MiB take one round trip. But the source's queue was empty: three stores share a disk that synced 0.9 to
1.2 GB/s (`fio`; 1.6 to 2.4 quiet), so the queue was before the disk, first in, first out. There a start waited behind
all read-ahead, up to 2 s, and jobs shared equally whatever their weights.

An idle small read is 7 to 8 ms over the round trip, and no stage has much of that: each hop wakes sleeping virtual
cores. The cold lookups of a random path add 9 ms. Asking the source and the second holder at once would save 1.2 ms,
and send twice what the site already has. It wasn't built. Beside streams, the sync shares the device's queue with 24 MiB
of bulk writes.

The same stages bound a burst with default settings and one thread. Its 1,339.5 s are 20,000 files at 67 ms, and the target allows 66. That run wasn't profiled by itself. Asking both at once
would just about close the gap. So would answering before the sync, but a file that has been read must survive a power loss.

## Moving the queue back to the source

In all designs the disk writes waited blocks first, and keeps an eighth of each batch for the others.

| The store's disk is behind, so | First 4 MiB, busy, median | Worst share error |
|---|---|---|
| Nothing, and no priority | 810 ms | 47% |
| Nothing but the priority | 160 and 179 ms | 43 and 45% |
| Its lanes block (a10d03a) | 502 and 604 ms | 8 and 14% |
| It says "stop" and "go" (c9980c9) | 230 ms | 42% |
| It says how much waits (d1e1ded, kept) | 177 ms; quiet, 188 and 201 | 11%; quiet, 15 and 16% |

- A blocked lane holds up the waited blocks behind it, and the source takes the store for stalled.
- I expected "stop" and "go" to keep the weights. But each "go" let the source's whole queue through.
- With the amount, the source sends as much as was written. In `BenchmarkSlowDisks`, disks that take 49 to 50% of the link
  got 48.5%, with shares within 0.2%. On the real disk, two short pairs of runs moved 15 to 20% less with it than without,
  in noise as large. With the backlog allowed raised from 32 to 48 MiB, two longer pairs gave 54 and 64% of the link with
  it, and 56% twice without; their shares were 11% off, against 46 and 49%.
- What error remains comes with the ends of files, where read-ahead starts afresh. So a stream may now make up for 160 MiB.
  New jobs don't get that: 300 of them would stop older streams for 46 s.
- Two bulk writers for four, with half the link's queueing, took the busy small read's p99 from 185 and 212 ms to 140 and
  184 (quiet). It also took the streams from 62 and 69% of the link to 49 and 55%, and wasn't kept.

## One reader

The check was a fifth of the reading thread's time. Moving it to another thread changed nothing: 69% before, 68% after.

The reading thread spends 0.7 s a GB in the kernel, over half of it putting pages of 4 KiB in the page cache. So `dd`
reads what the agent already has at 1.3 to 1.6 GB/s, with any `read_ahead_kb` from 128 to 4,096. That is below the
target for text. The target for noise allows 0.89 s a GB for that thread and all its waits. It slept 1,700 times in
3,700 MiB, with any read-ahead up to 1 MiB (on Linux 7.3; the quiet machine had 6.18), and seldom for the
stores. That is once for each 2 MiB, and fits the host
supplying fresh memory; the first run on a new quiet machine got 24%, and the next two 68%.

| `dd`, 3,700 MiB, start included | Noise | Text |
|---|---|---|
| Stores on tmpfs | 59 and 73% | 57% |
| The same, `read_ahead_kb` 1,024; 8,192 | 70%; 67% | 55% |
| The same, with another process calling `fadvise(WILLNEED)` 12 MiB ahead | 81% | 67% |
| Quiet | 53% | 54 and 55% |
| Quiet, `read_ahead_kb` 1,024 | 69 and 76% | 77 and 79% |

- The kernel's read-ahead stays at 128 KiB. The same number sets how much a fault in a mapping pulls, and 512 KiB
  [breaks the bound on scattered reads](fuse-requests.md).
- The agent could fill the page cache ahead of the reader, as that other process did, or with NOTIFY_STORE. Either way it
  can wait for a request that only it can answer, and then can't be killed and replaced. Neither was built.
- Direct I/O for large files needs an OPEN request for every file, small ones too.
- A near window of 48 MiB, unpacking 16 blocks ahead, and gRPC buffers of 264 KiB changed nothing.

A later look timed each step in the agent, on Linux 7.3 and 18 cores of a machine at load 170 to 260. `dd` read 4,500 MiB cold.

- For noise, the stores' shared disk wrote about 820 MB/s, and the reader waited for it.
- For text, the blocks were there. Reads spent 28% of the time waiting for blocks that were being unpacked ahead: that takes 0.35 ms,
  but 3 to 4 ms one time in a hundred, and a lead of 6 blocks is little over one read. With 24 it was 3%.

| Text | Seconds |
|---|---|
| A lead of 6 blocks | 6.5, 6.2, 5.9 and 5.9 |
| A tenth of the rooms, which is 25 blocks with the default cache (kept) | 5.9, 5.6, 5.6 and 5.5 |
| That, and a near window of 32 MiB | 5.5, 5.9, 6.4 and 5.2 |

Far steps of 8 or 2 MiB for 32, an agent that always lingers, and cores of their own for agent and reader changed nothing. The
reader's 0.65 to 0.7 s a GB in the kernel is over the 0.62 that the target for text allows.

## CPU

Behind the reader, the next limit is CPU: 13 s a GB of noise and 18 of text, so 90% of the link takes 15 cores and 130% takes 29.

| Process | CPU s/GB | Largest parts |
|---|---|---|
| Source | 2.1; text 9 | Socket writes 20%, copies 18%, AES 16%, making the bytes 9%; for text, zstd |
| Emulated link | 2.0 | Socket calls 52%, the scheduler 27% |
| Stores, in and out | 5.4 | Socket calls 19%, copies 18%, AES 13%, the scheduler 10%, disk calls 7% |
| Agent | 3.0 | Copies 23%, FUSE replies 12%, sockets 11%, AES 11% |

A store's sending is a quarter of its total, 1.4 s a GB. The one copy in the stores that could go without leaving gRPC
is 2% of their time, so it stayed.

## The result

Three alternating runs of `bench streams big`, quiet, with the same `bench` for both.

| | `baseline` | 6d44e43 |
|---|---|---|
| First 4 MiB beside streams, median | 1,842 to 2,090 ms | 160 to 161 ms |
| Worst share error | 36 to 58% | 7 to 11% |
| Streams, bytes on the link | 77 to 88% | 74 to 80% |
| Small file beside streams, p99 | 155 to 170 ms | 156 to 162 ms |
| One reader: noise; text | 70 to 81%; 23 to 26% | 68 to 78%; 64 to 80% |

The streams' rate wasn't profiled on the quiet machine. On the other, the shared disk limits it.
