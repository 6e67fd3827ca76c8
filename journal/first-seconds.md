# The source's first seconds

In the full storm the source's cores were full for 10 s while the link carried under 100 MB/s. It was making a diff of 3M entries
and sealing the shared set, 40,000 files of 1.4 GB.

`BenchmarkFirstSeconds` in `internal/source/link` has a real source on four cores of its own, 56 real stores on the others, and a link
of 400 MB/s and 60 ms. Four of these cores are a little less than the storm's eight. Times are from a quiet 32-core machine, and profiles
from a busy one.

## The profile

I expected the cost to be in the files: a catalog lookup, a goroutine and a message for each. It was in the bytes.

| Part of the source's CPU, shared set alone | Before: 18.7 s | After: 9.0 s |
|---|---|---|
| Compression | 71% | 49% |
| Looking the file up and opening it | 7% | 11% |
| Making the synthetic bytes | 3% | 5% |
| TLS and sockets | 6% | 13% |
| Growing new goroutines' stacks, within the above | 2% | 4% |

So batching lookups or replies could save a tenth at most, and wasn't built. With 56 stores in place of 14, the total was the same.

## Codecs

One core of the busy machine, a block at a time. The real files are 365 MB of Python's library and packages and of the Go toolchain.

| Codec | Synthetic: ratio | CPU s/GB | Real: ratio | CPU s/GB |
|---|---|---|---|---|
| zstd default | 2.94 | 8.6 | 3.11 | 11.3 |
| zstd fastest | 2.85 | 7.6 | 2.95 | 6.6 |
| The same without entropy coding | 2.17 | 6.7 | 2.52 | 6.3 |
| S2 better | 2.18 | 4.9 | 2.45 | 4.6 |
| **S2** | 2.00 | 2.6 | 2.23 | 2.1 |

The roofline on four cores: with zstd, 14 CPU-seconds take 3.5 s while the link needs 1.2; with S2, 7.5 take 1.9 s and the link needs 1.75; with
nothing, the link needs 3.5. The best mix depends on the machine, so it is chosen for each block, by how long it waited for a core.

S2 frames aren't kept. Every shared byte goes to 1,500 workers, whose network is the storm's limit, so 40% more there would cost far more than the
source gains. The store unpacks the frame and seals it anew, which is 0.2 CPU-seconds for each of 56 stores, and the stored format doesn't change. The
price is that the checksum is made twice for those blocks. A store that falls behind says so and gets zstd again, so one small store
isn't handed the work of a larger source.

## Results

Shared set beside the diff, three runs each. The last two rows are from another sitting.

| Design | Shared set | On the link | Diff applied |
|---|---|---|---|
| zstd only (d0ac816) | 5.1, 5.5 and 7.0 s | 491 MB | 11.3, 11.7 and 15.5 s |
| S2 after 10 ms in line, with the rest of d21d770 | 2.8, 3.2 and 3.8 s | 633 to 678 MB | 9.7, 10.0 and 12.0 s |
| The same again | 3.1, 3.2 and 4.4 s | 614 to 642 MB | 9.7, 9.9 and 12.0 s |
| After 2 ms, and a window that doesn't shrink while reads fill it | 2.9, 3.1 and 3.4 s | 664 to 678 MB | 9.5, 10.1 and 10.3 s |

The final design, in one later run: the shared set in 3.1 s and the diff in 9.9 s, against 6.9 s alone. The diff pauses for at most 3 s, now only for urgent reads, and from a budget: before, any
rush began a new 3 s after a gap of one second, and a trickle could use up the pause before the burst came.

Wrong guess: that the window was shrinking because a busy source looks like a queue. Its trace rose by 4% a period, which is the
[loss ceiling](link-loss.md). A few repeated segments at the start, while the cores kept the rate low, had set the ceiling from that low rate, and blocks
still being read counted against it. So the rule against shrinking wasn't kept. Reads now come on top of the ceiling, and after four periods without
loss it rises ever faster (639bab8). That was checked in simulation and through the emulated link, not on separate machines.

## Slow start

A new window grew by half in a round trip. It now triples until the first queue. In `window_test.go`'s path, the first second carries:

| Path | Before | Now |
|---|---|---|
| 3.2 Gb/s | 88% | 88% |
| 10 Gb/s | 73% | 90% |
| 40 Gb/s | 58% | 83% |

The first version waited for a queue behind half of the window, which had already tripled by then, and so overshot.
