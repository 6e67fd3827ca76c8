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

## What limits it now

A profile of 150 clients: zstd 34%, receiving and caching 26%, path lookups 13%, checking the bytes 7%. Stores
add a third as much again, nearly all TLS and copying. On the busy machine that was 4.9 CPU-seconds a
client, and 3.7 in the quiet run of 1,500, against the 3.2 that
the targets for library clients allow on 32 cores, and no one item is worth a rewrite. S2 instead of zstd was
measured in `compression.md`.

With 300 clients the leader is the limit for part of the run. In a trace on a busy machine it made 4,056 calls
for small files, at 16 ms each, because its 100 MiB cache held only 26,000 of the 36,000 that it tried to gather.

Trails have not run on separate machines: none could be had after the first rehearsal.
