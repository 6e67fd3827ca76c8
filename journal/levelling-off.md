# What grew over thousands of snapshots

## The problem

In a run of 2,000 snapshots a node's catalog crept from 2.2 to 3.2 MiB, and the totals couldn't say why. So I copied every daemon's directory each 250
snapshots of `BenchmarkManySnapshots`, and counted keys by keyspace and bytes by kind of file. One run of each version, on 14 cores shared with other
work, at a load average that passed 100.

| | Before: at 1,000 and 2,750 snapshots | After: from 2,000 to 12,000 |
|---|---|---|
| A node's manifest | 289, 797 KiB | 68 to 127 KiB |
| The source's manifest | 359, 1,103 KiB | 70 to 126 KiB |
| A node's tables | 1.7, 1.8 MiB | 1.7 to 2.2 MiB |
| A node's `c` keys | 18,500, 20,500 | 18,200 to 30,400, with the snapshots that await reclaiming |
| The source's history | 545, 539 snapshots | 531 to 547 |
| etcd's revisions | 1,302, 3,616 | Up to 13,207 at 10,000 snapshots, then 12,200 to 13,100 |
| etcd's database in use, of a file of 16 MiB | 200, 488 KiB | 1,784 KiB from 10,500 on |
| The store's segments | 1,060, 756 KiB | 80 to 788 KiB |

The "after" column is from 14 of the copies.

## What it was

Pebble's manifest, at 290 bytes a snapshot on a node and 410 at the source. Pebble replaces it at 128 MiB and keeps the one before, so it was bounded,
but would have grown for years on a small tree. The limit is now 64 KiB. Pebble also waits until the edits outnumber the tables, so a large catalog doesn't write its list at
every edit. Leaving Pebble to that rule alone would cost a small catalog more syncs at nearly every snapshot; only tests do so.

Lowering the limit brought up [a fault](bugs/damaged-manifest.md#a-manifest-that-replaces-another) that had been waiting at 128 MiB.

No keyspace leaks. The source's history ends by its size here, long before its 30 days.

## What the run doesn't show

- Listing times are only as steady as the machine. Their median was 18.5 ms in the first half and 30 in the second, when the load was over 100. The keys to read were
  the same, the fastest samples (11 ms) came at 4,000 to 5,000 snapshots, and a fresh run under that later load took 27 ms at its 250th.
- Ended pins are remembered for seven lifetimes, which is a week, so the run's 1,200 or so all stayed. `internal/control` tests their forgetting.
- The store's index never filled its first memtable, and etcd's log never filled its first file.
- `ancestors-1` grows by 16 bytes a snapshot for good: 179 KiB here. It lets a destination that is restored from any age go on without an operator, so it stays.
