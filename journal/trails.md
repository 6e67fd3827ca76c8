# Getting 20,000 files to 1,500 workers

Look-ahead gets the shared set across the link once. Each worker must still take it from the stores, one
file at a time as far as the job knows: 30 million calls, and at 3 ms a call a minute for every worker.

## First design: every worker gathers the subtree

Once a view had waited on stores about as long as a subtree's small files would take, it copied them all
into its cache (66dbb70, and the `baseline` commit).

| Run | Result |
|---|---|
| 95 mounts on 6 eight-core machines, 4 two-core stores, 50M files, 60 ms (one run, before `baseline`) | Job p50 68.6 s. The shared files took 57.5 s at p50. One job was never ready, as the diff that it waited for took over 70 s |
| 1,500 library clients with 21 MiB of cache, one machine, 16 threads | p99 582 s; about 430 µs of client CPU a file in a 32-thread run that ran out of memory |

The per-second counters of the machines showed why. The stores sent 200 to 400 MB/s each from the 8th to the
28th second, their limit, and readers barely moved until that ended: smallest-first is not the order of
reading, so a reader needs nearly all of the gather before it stops missing. Half of those bytes were files
that nobody reads. With a small cache it was worse: the subtree didn't fit, and views walked it again and again.

Two wrong guesses: that a cache of 21 MiB could at least hold the listings (an eighth of it couldn't, and
catalog nodes burned 600 CPU-seconds each in seven minutes), and that test machines would be about as fast as
ours. An agent took 7 to 25 CPU-seconds there for what took 6 here. Fresh memory is dear in those virtual
machines: zeroing new pages was the top entry of the profile, at 10 to 12%.

## Options

| Option | Why not, or what it gave |
|---|---|
| Stores mark the blocks that anyone has asked for, and views gather only those | Halves the bytes, but still needs a large cache, and does nothing for workers that start together. Not built |
| Stores keep bundles of files in reading order, and send one for each call | About 300 calls a worker, but bundles are uneven and everyone wants the same one at once. Not built |
| A map from each file to the next, on one catalog node | Kept |

The hard part is that all workers start together, so there is nobody to learn from. Without waiting, fast
followers catch up with the front, and then everyone is at the front, making one call a file. So one view holds
a short claim on the trail's end, and the others wait for its report. When they are idle it runs at full speed;
when they saturate the cores it slows, and they catch up and wait.

Only the leader gathers. Followers also count the leader's cold waits as their own, so that their look-ahead
budgets add up: one view's 256 MiB covers only half of the environment and its unread neighbours.

| One quiet 32-core machine, 50M files | `baseline` | With trails (b98696a) |
|---|---|---|
| 1,500 clients, p99 | 582 s (16 threads) | 204 s (one thread) |
| Client CPU a file | about 430 µs | 150 µs |

## What limits library clients

A profile of 150 clients: zstd 34%, receiving and caching 26%, path lookups 13%, checking the bytes 7%. Stores
add a third as much again, nearly all TLS and copying. On the busy machine that was 4.9 CPU-seconds a
client, and 3.7 in the quiet run of 1,500, against the 3.2 that
the targets for library clients allow on 32 cores, and no one item is worth a rewrite. S2 instead of zstd was
measured in `compression.md`.

With relays, at 759bbe0, one burst of 300 on 32 cores was sampled for 15 s once the diff was nearly done. The clients had 74% of the machine and the stores 12%, and 11% was idle.
That run took 42.6 s, with the profiler on and builds starting near its end.
In the clients, zstd was 38%, the kernel 20%, maps and caches 7%, copies 6%, the collector 5% and checking 5%. In the stores, the kernel was 36%, TLS 24% and copies 14%. So relays changed
little here: every client has to unpack the same 700 MB. Before the page cache is filled, supplying fresh memory took 30% of a smaller burst's samples.

With 300 clients the leader is the limit for part of the run. In a trace on a busy machine it made 4,056 calls
for small files, at 16 ms each, because its 100 MiB cache held only 26,000 of the 36,000 that it tried to gather.

## Everyone looked ahead

Followers that ran out of patience met cold files themselves, and each then walked the shared set and asked the stores
about all of it: 233 to 236 GB of questions from 170 views, for 1.4 GB of files.

| Try (170 clients on 18 cores of a busy machine, one run each) | Asked about | Followers under way after | p99 |
|---|---|---|---|
| Before | 236 GB | 10 s | 44.9 s |
| Only four followers learn of the leader's cold waits | 233 GB | 10 s | 44.5 s |
| The trail service gives four turns a directory (kept) | 15 GB | 8 s | 45.0 s |

The first try failed because followers had 25 to 38 cold waits of their own: those took 150 ms, as long as their
patience. It was never committed. Turns didn't move the main figure there either, as the clients' CPU set it. They stay
because the questions grow with the workers, to 60 million at 1,500. Remembering directories by path in the client
library was meant to save a tenth of the CPU, and the gain was lost in that machine's noise.

## On separate machines

80 mounts on five machines, four stores, one catalog node, 50M files. One run each, on one seed, with a trace of every
wait in every view.

| Step | Job p50 | p99 | What the trace or profile showed |
|---|---|---|---|
| As it was | 39.4 s | 50.4 s | 40% of the workers' busy time was the kernel zeroing new pages |
| Page caches filled first | 31.4 s | 35.7 s | The leader made about 1,000 calls of 6 ms before it gathered the set. By a slip, no job followed the diff |
| A leader's wait counts for up to 32 followers | 24.3 s | 36.8 s | All but one job were ready in 20 to 27 s. The job that followed the diff made 600 calls in turn, at 20 to 60 ms each, to stores busy with the others' streams |
| Large files go on the trail, and followers gather what has changed | 26.4 s | 27.0 s | That job took 20 s, with about 30 waits before its large file |

These virtual machines give free memory back to their host, so each new page costs a fault there. Writing to all memory
and freeing it changed nothing for that reason. A full page cache keeps the pages, as on any machine that has run for a
day. The manual gives both figures.

For files that changed since the trail was laid, the trail service could have looked each hint up in the caller's
snapshot. That needs names on the trail. Gathering by content version needed 20 lines, and misses only renames.

What limits it, from the machines' counters at 350 mounts and profiles at 80:

- **The first 7 s** go to look-ahead. The source's eight cores are full: half fold the diff, and 29% compress. The
  diff was later made to give way for a few seconds; [`link-limits.md`](link-limits.md#look-ahead) has what that saved.
- **The next 20 s** are the workers' CPU, 75 to 90% busy with two mounts a core: about 9 CPU-seconds a worker, for agent,
  kernel and reader. The top entries are wake-ups and context switches (16%) and zstd (10%). Stores are 60 to 90% busy,
  a third of it in the machines' network tunnels.
- **The last 4 s** are the first 4 MiB of every worker's large file, at the 400 MB/s that the link gave. The leader paces
  all workers, so they reach this step together and it overlaps with nothing. It grows with the workers.

## The full storm

1,500 mounts on 94 machines with 62 stores took 74.8 s, against 35 s at 350. There were three runs and no time to change
anything between them. The third logged every wait.

| Seconds | What happened |
|---|---|
| 0 to 4 | 1,500 listings and the diff fill the first catalog node, which also keeps the trail |
| 4 to 14 | Look-ahead, at half the rate of the smaller runs |
| 14 to 21 | The leader gathers the shared set, from stores that 1,499 followers are already using. It took 1 s at 80 mounts |
| 21 to 57 | The leader reads 500 files a second. It spends 29 s in 172 waits for large files, which aren't gathered, at 170 ms each |
| 57 to 75 | 6.3 GB of first reads cross the link at under 400 MB/s, all at once |

Nothing was full in the fourth phase: workers were half idle, and stores 40% idle. Followers had caught up, so they got
hints in small batches (median 78 files), spread over 62 stores, and waited 250 ms for each. Those small calls made the stores
slow for the leader, which kept the batches small. Making the leader report sooner, which was meant to fill idle cores on
one machine, probably makes this worse.

The wrong guess was that 350 mounts with the same workers per store would predict 1,500. Calls grow with workers times stores.

With neighbours the same storm took 48.8 s: a batch goes to 16 peers, and the stores answer the leader promptly. At 240
mounts on 4 stores it was 35.0 s against 52.6. [`relays.md`](relays.md) has what was changed because of this profile.
