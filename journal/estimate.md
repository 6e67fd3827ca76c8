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
the code has now, should help more, but wasn't timed at 50M files.

## `warm`

With 238 MiB of noise in 1,000 files, `warm` takes 0.62 s, of which 0.1 s passes before the first read, and most of the rest is the
link's window opening. A Python environment of 885 MiB in 25,378 files is 309 MiB on the link and took 2.2 s, so
the difference is the source's CPU: 69% zstd and 17% opening files. Walking each path once and compressing thoroughly only on
a free core cut that from about 21.5 to 17.6 core-seconds. A laxer garbage collector gave nothing.
