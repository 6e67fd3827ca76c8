# Keeping the link full and its queue short

The scheduler can order only what it still holds. 40 connections of 4 MiB hold 130 ms of a 10 Gb/s
link, and three stores have three times that, so something must stop the source from filling them,
without being told the link's rate.

All figures are single runs of `internal/link`'s benchmarks through the emulated link at 60 ms, on a
shared 32-core machine. None is from real TCP between machines.

## The design

One window for the link and a looser one for each store, both sized from receipts (`window.go`). A
batch with B bytes on the wire that took t shows that B × goal / t would take the goal, which is the
base round trip plus a quarter. The window is the most that any batch of a period shows.

These were reasoned against and not built:

- A configured rate. There is none by default, and the real link may be slower than it.
- The mean delay, as in Vegas. CPU jitter would read as a queue and shrink the window round after round.
  A real queue delays every batch, so the luckiest one is the signal. In `window_test.go`'s simulated
  path, 30 ms of mean jitter leaves 99.6% of the link in use.
- One window only. A paused store would hold all of it.

## What was tried

| Window sized from | Small read on a full link, p99: 100 Mb/s | 1 Gb/s | 10 Gb/s | Beside a slow store | Link used |
|---|---|---|---|---|---|
| All bytes in flight, those being read too (d794aa5) | 204 ms | 130 | 126 | 171 | 98 to 99% |
| Bytes on the wire, plus lasting reads (72ce1f0) | 153 ms | 116 | 105 | 119 | 98 to 99% |

The wrong guess was that reads could simply count as part of the path. At the start of a burst the
first batch meets no queue while the whole window is being read, so it vouches for bytes that never
crossed, and the window grew by half after every probe.

With half or more of the machine's CPU taken by other work, the second row became 294, 148, 190 and 131 ms, with
the link still 98% used. With 80% taken, it was 329 ms and 97% at 10 Gb/s. The target of two round trips holds only with cores to spare. At 100 Mb/s
it is missed anyway: one block takes 21 ms, and the window holds at least four.

## Small waited files have a share of their own

Within one class, a round of 300 jobs is 300 blocks, or 63 ms, and a job's small read also queues
behind its own large ones. So waited files of up to 1 MiB have their own share and their own
connection. During 1,500 first reads their p99 was 98 ms (183 ms on the busy machine). The other
design wasn't measured.

## 40,000 small files

One round trip and the transfer would be about 0.13 s. It takes longer, and the link isn't the limit.

| Step | Time | CPU s/GB |
|---|---|---|
| First version, zstd's better level | 0.61 s | 82 |
| Fastest level for small blocks, warm encoders, pooled buffers | 0.44 to 0.92 s | 23 to 33 |
| A reader goes on to the next block instead of ending (not kept) | 0.62 to 0.65 s, against 0.63 to 0.78 | 24 |
| One reader settles all finished reads under one lock (kept) | 0.33 to 0.79 s | 21 to 26 |

The mutex profile showed 83% of the waiting in finishing reads. The last step was ahead by 13 to 26% in
three of five paired runs and level in two; the load of the machine moved the figures more. zstd is
half of the CPU that remains, 67 µs a file.

## The link alone, measured

With the order in [link-order.md](link-order.md).

Each is one run on a quiet AMD EPYC of 32 cores, at 60 ms, with 1 ms for each read.
Performance has whole reads through a mount.

```
go test -run '^$' -bench . -benchtime 1x ./internal/source/link
go test -run '^$' -bench . ./internal/lab/wan ./internal/rpc/wire
```

| The link alone, in one process, at 10 Gb/s | Result |
|---|---|
| One small file, median | 62 ms |
| The same on a full link, p99 | 92 ms |
| 40,000 files of 4 KiB at once | 0.36 s |
| 8 GB of noise, to 1, 3 or 64 stores | 96% of the link |
| 8 GB of text | 244% of the link |
| Four streams weighted 1 to 4 | 99% of the link; shares within 0.1% |
| The same into simulated disks that take half of the link's rate | 50% of the link; shares within 0.1% |
| 1,500 first reads of 4 MiB beside 50 streams | p50 2.6 s, p99 5.0 s (5.0 s of transfer) |
| 100 MB of tree during that | 0.29 s to be granted |
| The emulator: error in a round trip; rate | 0.6 ms; 9.8 Gb/s, start-up included |

| A source on four cores and 56 stores, at 400 MB/s | Result |
|---|---|
| The shared set, 1.4 GB, beside a diff of 3M entries | Hydrated in 3.1 s |
| That diff; the same alone | 9.9 s; 6.9 s |
| 375 first reads from an idle link | 95% of the link |

| CPU seconds for a GB of one cold stream, with two copies | Source | Stores | Library client | Emulator |
|---|---|---|---|---|
| Noise | 2.5 | 9.0 | 3.1 | 2.9 |
| Text | 7.8 | 6.3 | 2.8 | 1.5 |

## Connections as built

The manual leaves most of this out.

Each store keeps one connection for requests and 9 to 41 for blocks, fewer on a site with more stores. One of those is
kept for small waited files. Blocks travel over TLS without HTTP/2, on the source's one port. With Linux's `cubic`, set `net.ipv4.tcp_slow_start_after_idle=0` at the source, or
TCP starts slowly again after each pause.

After a cut, a source restart or a damaged reply, a store asks again for what it lacks, and reads
wait meanwhile. A silent connection is given up after 20 s. The link itself never fails a read: only
a version that the source no longer holds does, or an error from its disk.
