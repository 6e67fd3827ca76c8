# A large diff during a burst

## The problem

Beside 300 clients on one machine, a diff of 3M changes takes about 3 times as long as alone. The target is 2.

## The profile

This is one run of `lab burst --files 15M --diff 3000000 --workers 60 --look-ahead`, with the code of ab16511, on 14 cores that other work was using too. The diff was applied after 12.8 s. Alone, on those
cores, it took 4.8 to 7.5 s. The figures are the kernel's for each thread (`schedstat`), sampled every second and summed.

| Seconds on a core; seconds waiting for one | Source | Three catalog nodes | Stores | Clients |
|---|---|---|---|---|
| The fold, about 8 s | 33; 71 | 5; 13 | 13; 54 | 21; 236 |
| The pull, about 5 s | 3; 8 | 28; 130 | 3; 19 | 16; 303 |

The limit is cores. The nodes' 28 CPU-seconds are what they need alone (9 to 12 each), but their threads wait 4.6 times as long as they run. The source's wait twice as long as they run, and it also compresses
the shared files then: alone it needs 19 to 25 CPU-seconds. The other work on those cores made the waits longer, and this run can't say by how much.

At full size, with 300 clients and 50M files on 32 cores (759bbe0), the machine was 6% idle in the diff's first 7 s. The clients had 34% of it, the catalog nodes 27%, the source 20% and the stores 11%.
Two fifths of the source's part was zstd.

## What was tried

| Design | Result |
|---|---|
| A diff takes half of the cores | It left a separate source and node under half busy. A fold now takes all, and a pull three quarters: [catalog-diffs.md](catalog-diffs.md) |
| Less work in a diff | 220 CPU-seconds became 103 ([catalog-cpu.md](catalog-cpu.md)), and then about a quarter less ([bulk-reads.md](bulk-reads.md)). That also shortens the diff alone, so it doesn't help the ratio |
| The fold never gives way to reads | The diff is applied 0.6 to 1.0 s sooner, and the shared files cross in 5.8 to 6.1 s in place of 3.0 to 3.2. The pause stays: [link-limits.md](link-limits.md) |

Not built: starting the pull before the fold ends, which needs an offer without a digest; and a higher priority for the diff's threads, which would take their time from the jobs.
