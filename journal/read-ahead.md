# One read-ahead policy for real programs

One set of settings has to serve imports, scattered mmap, shuffled small files, columns and streams. Each figure is
one run on a fresh btrfs lab: 60 ms, 10 Gb/s, three stores, one kernel mount. The 32 cores were shared, at a **load
average of 100 to 500**, so trust the waits and bytes, and compare times only roughly.

| Workload | Program | It reads | The kernel asks for |
|---|---|---|---|
| Import | Python run from the mount imports numpy, scipy.stats, pandas, sklearn.ensemble and matplotlib.pyplot; 25,378 files, 885 MiB | | 183 MiB |
| Rows | `numpy.memmap`, 3% of 1,200 MiB in random pieces of 256 KiB | 36 MiB | 70 MiB |
| Tensors | The same in pieces of 4 MiB | 36 MiB | 38 MiB |
| All tensors | 99% of it in shuffled pieces of 4 MiB | 1,188 MiB | the same |
| Columns | pyarrow, 3 of 50 columns in 10 row groups, 381 MiB | 23 MiB | the same |
| Some files | 3% of 8,000 files of 20 to 100 kB, shuffled, one thread | 14 MiB | the same |
| All files | All of them, shuffled, 16 threads | 459 MiB | the same |
| Stream | `cat` | 1,200 MiB | the same |

## Variants

- **A**, the start: windows grow with a run. A file is fetched whole, as far as the budget goes, once its waits add up to its length.
- **B** (e60dfe4): a run in the middle of a file is taken to be as long as the median of the file's last 16. Overlapping waits count once.
- **C**: B, but a whole file is begun only if the budget covers half of it.
- **D** (520fc8f, kept): C, with the cap of 100 ms on a wait's worth applied before the overlap is taken off.

Each cell is seconds / cold waits / MiB on the link. "+" is `--look-ahead`. Cold waits leave out reads that waited for
read-ahead already under way, which is why Tensors shows nine throughout.

| | A | B | C | D |
|---|---|---|---|---|
| Rows | 18.2 / 129 / 396 | 10.6 / 119 / 379 | 12.2 / 144 / 111 | 12.2 / 144 / 111 |
| Rows + | 18.0 / 133 / 397 | | | 12.2 / 145 / 111 |
| Tensors | 3.4 / 9 / 189 | 1.6 / 9 / 77 | 1.6 / 9 / 77 | 1.8 / 9 / 77 |
| All tensors | 20.6 / 58 / 1,202 | 16.4 / 67 / 1,200 | 20.0 / 115 / 1,202 | 24.7 / 114 / 1,202 |
| Columns | 0.4 / 31 / 279 | 0.6 / 31 / 32 | 0.5 / 31 / 267 | 0.7 / 31 / 32 (and 1.0 / 31 / 32) |
| Columns + | 0.7 / 31 / 279 | | | 0.7 / 31 / 32 |
| Some files | 18.2 / 240 / 14 | | | |
| Some files + | 8.0 / 92 / 259 | | | 10.4 / 94 / 259 |
| All files | 37.8 / 8,000 / 460 | | | |
| All files + | 5.9 / 463 / 460 | | | 11.2 / 495 / 460 |
| Import | 210 / 2,501 / 132 | | | |
| Import + | 11.4 / 30 / 251 | | 17.0 / 36 / 258 | 11.5 / 29 / 263 (34.3 / 40 / 251 at load 480) |
| Stream | 3.6 / 1 / 1,202 | | 7.5 / 1 / 1,202 | 9.7 / 1 / 1,202 |
| Stream + | 5.4 / 1 / 1,202 | | | 9.5 / 1 / 1,202 |

Look-ahead's unread bytes were 361 of 623 to 654 MiB for Import, 245 of 251 for Some files, and none for All files. It
asked for nothing in the workloads on one file.

A later case, at load 60: 36 unaligned `pread`s of 1 MiB (3%) from four threads gave 1.3 / 53 / 419 under A, and
0.9 / 42 / 111 under D.

## What was wrong, and the choice

- Under A a tensor took several round trips while its window grew, and then the window overshot by four times its length.
- pyarrow reads its columns in parallel. Thirty waits in half a second counted as 4.8 s, and set off a fetch of the
  whole file as the program ended. C still did so, as staggered long waits slipped under the cap.
- B against C is a real trade. B is better by 48 waits when the whole file is read out of order. At 3% it spends the
  whole budget to save a sixth of the waits, and passes three times the program's bytes plus 256 MiB (364), because the
  kernel's read-around earns budget too. C was kept, since the link is shared.

## Targets

| Target | Result |
|---|---|
| Reading 3% moves at most 3 times that plus 256 MiB | Met: 111 and 77 of 364 MiB, and 259 of 298 |
| A cold stream at 90% of the link | 98% at 400 Mb/s (25.6 s, A and D alike). Not shown on faster links: 57% at 1 Gb/s at load 500, and 46% at 10 Gb/s at load 60, over only 2.2 s |
| A cold import in local time + 2.5 s | Missed at load 55: 9.3 and 10.5 s against 3.0 and 2.6 s locally. The 27 to 29 cold waits took 2.1 to 2.8 s. With every file already in the stores it took 6.9 s, so most of the gap is the mount and the stores on busy cores, not the guessing |
| `warm` of the environment in 1 s | Missed at load 60: 3.1 s. At load 500 it took 30 to 44 core-seconds, 17 to 27 of them at the source, where about half of a profile is zstd |

## The link's first window

A test queued a large `warm` on a fresh link of 4 MiB/s, and then ran a diff and five small reads. 127 MB of the
warm-up crossed before they ended, about 30 s. The scheduler's classes can't pass what is already in the sockets, and
its first window was 64 MiB. With 8 MiB the test passes. By arithmetic that costs a 10 Gb/s link three more round trips, once.

## Scattered reads move more than first measured

`bench scattered` once gave 400 to 403 MB on the link for 239 MB read, at 6d44e43 on Linux 6.18. On another machine, with Linux 7.3, that same commit gave 844 and 862 MB, and
68f0b30 gave 828 to 864. The baseline went from about 900 to 1,065. So the code didn't change it. The kernel's read-ahead is the guess, which wasn't checked. The bound is 985 MB.
