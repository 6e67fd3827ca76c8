# What `estimate` and `evict` cost

They asked the stores about every block. A tree of 50M files and 102 TiB has some 470M, so `estimate /` took over 40 s
(the rate seen implies a quarter of an hour), and one sparse file of exabytes never finished. All figures are single
runs on 18 cores of a shared machine, at load averages of 60 to 300.

| Design | `estimate /` at 50M files |
|---|---|
| Name every block to its owner | Over 40 s |
| List all that the stores hold, and ask the catalog where each block's file lies | Not built: a small directory would cost as much as a full store |
| Name inodes to every store, which lists its blocks of them; one goroutine goes through the pages | 22 s |
| The same, with pages decoded where they arrive | 15 s |
| The same, with 32,768 entries a call in place of 8,192 | 13 s |

Inodes go as sorted differences, a few bytes each, so sending them to all stores is cheap. The stores' lists are
sorted too, and merging them counts a second copy once in bounded memory. What is left is the walk: about five cores in
the agent and three in a catalog node.

I expected a plain seek to pass over absent inodes for nothing. After an eviction it stepped over every tombstone on the
way, in each call, and `evict /` took 26 s. Bounds on the iterator made that 16 s. A limit on each seek, which is what
the code has now, closed the gap at 10M files (3.3 s for either verb). At 50M, `estimate /` then took 10.4 s, and `evict /` 10.0 s
after an eviction and 10.4 s with 1.3 GiB to drop.

## `warm`

With 238 MiB of noise in 1,000 files, `warm` takes 0.62 s, of which 0.1 s passes before the first read, and most of the rest is the
link's window opening. A Python environment of 885 MiB in 25,378 files is 309 MiB on the link and took 2.2 s, so
the difference is the source's CPU: 69% zstd and 17% opening files. I made the directory driver walk each path once, not twice,
and the source compress thoroughly only on a free core.

I first ruled out the garbage collector, by a `GOGC` that the source overrides. In fact it ran 60 times, and some 150
pooled encoders were built in one warm-up. Medians of seven alternating runs:

| Build | Seconds | The source's core-seconds |
|---|---|---|
| Before all this, with Go's usual collector | 1.78 | 16.8 |
| Both changes, but the collector at 40%, as the catalog now wants | 1.82 | 17.2 |
| **The same, with 512 MiB of untouched ballast**, which allows 200 MB more garbage | 1.65 | 15.0 |
| The same, with zstd's low-memory encoders | 1.70 | 15.7 |

The cores were shared with heavy builds, and zstd ran at about half its usual speed.
