# Which blocks share a store

Every worker of a burst reads the same files, so the store with the largest part of them sets the time. Stripes
began as 4 blocks on a guess, and the design study's placement by home directory had been dropped unmeasured.

`go test -run '^$' -bench Layouts -benchtime 1x ./internal/place` places the shared set of the 50M-file namespace
(20,000 files, 20,892 blocks, 245 MB of frames) on 64 stores, under 20 sets of store names. It counts, so the busy
machine doesn't matter.

| Layout | Busiest store over the mean: median, worst | Its share | Calls, a file at a time | Calls, 2,048 files at a time | Calls for a streamed GiB |
|---|---|---|---|---|---|
| Stripes of 1 block | 1.29, 1.36 | 2.0% | 20,719 | 640 | 4,001 |
| Stripes of 4 | 1.50, 1.68 | 2.3% | 19,769 | 640 | 1,024 |
| Stripes of 32 | 2.30, 2.84 | 3.6% | 19,604 | 640 | 1,024 |
| Up to 1 MiB by directory, larger files in stripes of 8 MiB | 2.52, 3.04 | 3.9% | 19,604 | 640 | 1,024 |
| **1 block up to 64 MiB, 4 above** | 1.29, 1.36 | 2.0% | 20,719 | 640 | 1,024 |

The last is in use. With 1,500 workers and stores that send 350 MB/s, the busiest store needs 21 s for the shared
set, against 25 s with stripes of 4 and 41 s by directory (computed from the shares).

Placement by directory was meant to save calls, and saves none here. A view fetches in the order of reading, which
leaves the directory after two files on average, so a batch of 2,048 reaches all 64 stores under any layout. It would
save calls for a job that reads one directory whole.

The 64 MiB is not tuned. Streams ask in steps of 1 MiB, which is why stripes longer than 4 save nothing.
