# Windows from rate and round trip

## The problem

Fixed windows capped one job at 356 MiB in flight, and 100 Gb/s at 60 ms needs 715. One reader of 128 MiB shards got 31% of 10 Gb/s, since each shard ramped anew.

## Decisions

Each window keeps its old size as a floor, and grows only where the link is seen to carry more. No store of a 10 Gb/s link at 60 ms outgrows its window, so a burst is as it was.

| Window | Was | Is |
|---|---|---|
| A store's, for one class | 260 MiB, of which a lone job gets 160 | Three times what the store gets in a round trip, up to 1,040 MiB |
| A store's lanes | 9 to 41, of 4 MiB each | Enough for twice that, up to 160 |
| A stream's far window | 256 MiB | Three times its rate times the round trip, up to 1 GiB |
| `warm`'s calls | 384 MiB | 1 GiB. It holds no contents, and the stores' credits and windows pace it |

The round trip is the shortest that a fetch has taken. A smoothed one includes the queue, so a window would grow with the queue that it makes.
Larger constants were rejected: they would let a slow disk fill four times the memory on any link.

A cold stream that reads a file of 16 MiB or more to its end hands its pace to the next such file, if that begins within two seconds. Programs and libraries take no part.
The prototype did so from 4 MiB and without a time limit, so a worker's own large file could have inherited a library's windows in a burst. It also marked the next file as cold, which then never lapsed.

## Figures

All processes shared eight busy cores, so the link was slowed and lengthened until they could keep up. In flight is what crossed in a round trip, on 100 Gb/s with three stores and one copy. Each is one run, unless two are given.

| | Before | After |
|---|---|---|
| `warm`, 1 s | Level at 280 to 370 MiB | 726, and still rising when the file ended |
| `warm`, 2 s | | 790 to 990 in 13 of the last 17 samples |
| One stream, 2 s | At most 256, by its window | 720, at which the cores were full |
| One reader of 12 shards, 2 Gb/s at 300 ms | 36%, 37% | 52%, 55% |
| The same with its order given | | 75% |
| That reader at 10 Gb/s and 60 ms, bound by the cores | 14 to 16% | 16 to 21% |

The three windows are in series, so they weren't measured apart. The shards' gain is the handing on alone, since no window grows at that rate.
Without an order each shard still waits one round trip, which bounds it at 64%, and the first shard's ramp brings twelve to about 58%.

A burst of 20 workers on 1M files was ready in 3.6 to 6.1 s before, and 3.4 to 8.0 s after, in six alternating runs each. The load was near 200, so that shows no more than the absence of a large loss.
