# How a store writes

Nobody may be answered before a frame is synced, a cold small file has 5 ms beyond its round trip, and the link brings
1.25 GB/s. All figures are single runs on a shared 32-core machine with ext4 on a virtual disk.

## The write path

A throwaway program, while the machine was quiet, with an `fdatasync` after each write:

| Writers × write | Buffered | `O_DIRECT` |
|---|---|---|
| 1 × 4 MiB | 0.19 GB/s | 2.74 GB/s |
| 4 × 4 MiB | 2.11 GB/s | 3.11 GB/s |
| 8 × 1 MiB | | 2.89 GB/s |
| 1 × 8 KiB, p50 | 0.35 ms | 0.20 ms; 0.15 ms into a file filled with zeros beforehand |
| The same beside 4 × 4 MiB, p50 (p99) | | 2.5 (12.2) ms; 2.3 (11.7) ms |

I expected ext4's journal to dominate a small synced append, and had planned to fill files ahead. That saves 0.05 ms, so
it wasn't built. What delays a small write is the device's queue, so bulk batches are 2 MiB, from four writers with a
file each, and small waited frames have two writers of their own.

The finished code was measured later, at a load average near 100, when four `dd` with `oflag=direct,dsync` got 0.83 to
1.19 GB/s between them. `BenchmarkIntake` took in 0.88 to 1.03 GB/s while evicting, with its writers in `write` and
`fdatasync`. On a 400 MB tmpfs, with a capacity five times too large, it took in 2.5 GB/s without an error.
`BenchmarkUrgentWrite` gave a p50 of 0.4 ms alone, and 4 to 6 ms (p99 15 to 20) with that disk saturated.

## The index is only a hint

A map in memory grows with the blocks. Pebble with its log would put a second sync on the path. So the segments are the
log, and Pebble has none. Every frame names its block, so a wrong entry can't give wrong bytes, and one path serves a
crash, a damaged index and a failed write of Pebble's manifest: read the files again.

With 12 million one-byte blocks the process peaked at 124 MB, at 4.5 µs a block. A run of four minutes stayed under
200 MB. Hundreds of millions of blocks were not tried.

Two things were wrong at first:

- A bulk batch looked up each of its up to 4,096 blocks while holding the lock that urgent writes need. The profile
  showed those lookups as the largest cost of intake. They now run outside it.
- A rebuild took the copy in the later segment. But six segments are open at once, so a repaired frame can lie in an
  earlier file than the damaged one. A test of kept blocks failed on a rebuild after a repair. Of two copies, the second
  is now checked before it replaces the first.

## Eviction counts jobs

Recency loses the shared files to any large pass. Counting reads does too, since five workers of one job each read the
slice. So the index has one job's hash and one bit, "another job has asked", and the bit earns a place in a protected
pool. Neither of the other two was built. Alone, that leaves files which only one job has read without protection; see [fair-eviction.md](fair-eviction.md).

The first version (94d2ef3) copied every spared block out of its segment. A long run of shared segments would then free
nothing while writers waited. This was seen by reading the code, not measured. A segment that is seven-eighths spared now
changes pools without being copied.

## Dead small files

A segment was compacted when its dead records reached half of its size. A 500-byte frame that is synced alone takes a page, so
such a segment never got there: after 2,000 snapshots the store had 4.7 MiB and was growing. Dead records are now compared with
all records, and two such runs stayed between 0.3 and 1.3 MiB. Counting padding as dead was the first idea, but a fresh segment of
small files would then be copied in the middle of a burst, and its frames dropped from memory. The other suspect, that open
segments are never compacted, was wrong.

## A disk that stalls

With one of two stores' file systems frozen for 100 s under four warm-ups and two readers, its memory stayed at 335 to 340 MiB. But
it still answered greetings, so nobody stood in: both readers waited until they were killed at 60 s, and `status` blamed the link.
A batch now fails after 10 s, and so does all that queues behind it. The same readers then finished in 14 and 15 s. Reads that
hang in the disk are not covered by this.
