# Keeping the link full and its queue short

The scheduler can order only what it still holds. 40 connections of 4 MiB hold 130 ms of a 10 Gb/s
link, and three stores have three times that, so something must stop the source from filling them,
without being told the link's rate.

All figures are single runs of `internal/link`'s benchmarks through the emulated link at 60 ms, on a
shared 32-core machine. None is from real TCP between machines.

## The design

One window for the link and a looser one for each store, both sized from receipts (`window.go`). A
parcel with B bytes on the wire that took t shows that B × goal / t would take the goal, which is the
base round trip plus a quarter. The window is the most that any parcel of a period shows.

These were reasoned against and not built:

- A configured rate. There is none by default, and the real link may be slower than it.
- The mean delay, as in Vegas. CPU jitter would read as a queue and shrink the window round after round.
  A real queue delays every parcel, so the luckiest one is the signal. In `window_test.go`'s simulated
  path, 30 ms of mean jitter leaves 99.6% of the link in use.
- One window only. A paused store would hold all of it.

## What was tried

| Window sized from | Small read on a full link, p99: 100 Mb/s | 1 Gb/s | 10 Gb/s | Beside a slow store | Link used |
|---|---|---|---|---|---|
| All bytes in flight, those being read too (d794aa5) | 204 ms | 130 | 126 | 171 | 98 to 99% |
| Bytes on the wire, plus lasting reads (72ce1f0) | 153 ms | 116 | 105 | 119 | 98 to 99% |

The wrong guess was that reads could simply count as part of the path. At the start of a burst the
first parcel meets no queue while the whole window is being read, so it vouches for bytes that never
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
