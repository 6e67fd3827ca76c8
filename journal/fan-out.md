# Fan-out: slow stores, and workers passing data to each other

Figures are from `go test -run '^$' -bench 'OneBadStore|FanOut' -benchtime 1x ./internal/site`: real store processes,
each behind a proxy that caps it at 16 MB/s, and workers that are views in one process, checking every byte. The
shared set is the first 1,500 files of the burst's order (20 MB of frames); the checkpoint is 32 MiB. **Each figure is
one run on a shared machine**, at a load average of 20 to 270 on 32 cores, and up to 400 where marked †. Nothing here
ran on separate machines.

## One bad store

A store was passed over only after 2 s without a reply. Seconds until the slowest of 48 workers is done, on 8 stores:

| One store is | Warm, 2 s rule only | Warm, now | Cold, 2 s rule only | Cold, now |
|---|---|---|---|---|
| sound | 10.4 | 10.0 | 18.5 | 16.6 |
| at a quarter of the rate | 13.6 | 11.6 | 23.9 | 16.4 |
| at a tenth | 13.7 | 11.4 | 43.9† | 31.6† |
| 400 ms away | 10.8 | 11.4 | 34.7 | 24.7 |
| paused at 2 s | 11.3 | 10.2 | 24.8† | 26.5† |
| killed at 2 s | 10.9 | 10.3 | | |

Only the warm quarter, tenth and paused figures are of the last version. The link carried 96 to 98 MB in every cold
run of the table but the paused one with the new rule, which carried 100. `lab burst --files 200k --workers 20
--mounts 20 --stores 4 --look-ahead` had a p99 of 3.0 s, 2.9 s with `--kill`, and 3.1 s with `--neighbours` as well.

I expected a store at a tenth of the rate to be ruinous. When warm it wasn't: its replies took over 2 s, so the old
rule passed it over by accident. The damage is in cold runs, where every follower waits for one leader.

A reader now compares each store's wait for a reply with the median of the others, counting waits still under way. A
fixed threshold would repeat every call when all stores are busy. It races the late call against the second copy, and
avoids the store for 30 s. The stores sent the same with and without this when warm and sound (124.5 and 124.6 MB
each), and 7% more with it when cold. Workers still mark sound stores: up to 6 marks a worker in cold runs.

What failed on the way:

- Avoiding a store for only 5 s: 56 s† against 65 s† cold at a tenth. I suppose that each retry flooded it again.
- Taking a heartbeat for progress, which capped every wait at 500 ms. A test with a crawling store caught it.
- Never using a second holder that was marked too. A wrong mark then kept readers on the store that really was slow.
- Letting patience grow with recent waits, by 4 times their mean: a paused store cost 16.5 s in place of 11.3.

## Giving up made overload worse

At 92 workers a store one reply takes about 6 s. Calls were cancelled as silent, their queued bytes were sent all the
same, and they were repeated. Even with patience that grew to 16 s, the shared set took 242 s and a store sent 3,978
MB, for about 1,900 that were read. A store now counts as silent only if its socket has had no byte (`TCP_INFO`): 148 s
and 2,267 MB.

## Stores alone, or neighbours

Two stores. Each worker's sending is capped like a store's; its receiving isn't capped. Times are the slowest worker's.

| Workers a store | Shared set: stores, neighbours (s) | Worker CPU (s) | Checkpoint: stores, neighbours (s) | Worker CPU (s) |
|---|---|---|---|---|
| 2† | 3.7, 4.3 | 0.29, 0.37 | 7.4, 7.6 | 0.21, 0.28 |
| 4† | 7.1, 6.0 | 0.24, 0.36 | 10.3, 7.4 | 0.19, 0.30 |
| 8† | 11.5, 8.0 | 0.27, 0.40 | 20.4, 10.8 | 0.23, 0.29 |
| 23 | 31.5, 8.2 | 0.31, 0.45 | 56.9†, 21.7 | 0.23, 0.42 |
| 92 | 148, 15.9 | 0.68, 0.50 | not run (at least 190), 45.3 | none, 0.58 |

The rows up to 8 predate both fixes listed at the end, and the shared set's figures with neighbours predate the second.
Before that fix the checkpoint at 23 took 16.9 s† and 0.28 CPU-seconds, so single runs differ widely. At 23, the shared
set took 12.0 s with one neighbour at a tenth of the rate, and 9.5 s with one that quit after a second.

The stores are the limit once `workers a store × one worker's own rate` passes a store's rate. With equal links and CPU
to spare, that is from about 4 workers a store, and neighbours win from there.

A worker with half a core is far slower than its link, which moves the point. At 350 MB/s and 270 MB a worker, the
busiest store needs one second for each worker a store: 23 s in the full storm. Neighbours cost about 7 CPU-seconds a GB
of small files, or 4 s on half a core. So in that burst they should win only if a worker would otherwise be done in
under 19 s, and never by much. For a checkpoint the stores give each worker 15 MB/s, and neighbours should win several
times over. This paragraph is computed, not measured.

So both stay. The stores alone are the default: the gain in the main job is unproven, workers would need an open port,
and root on one worker could feed wrong bytes to 15 others, since a frame's checksum is no signature.

What failed on the way:

- Sending only a trail's small files through neighbours left the stores 186 MB each of 470, and gained nothing†. With
  the larger files met on the trail it is 38 MB.
- At 92 workers a store the checkpoint first took 183 s. A keeper's fetch ended with its first caller, so one reader
  that found it slow sent the whole group to the stores, which were the reason that it was slow. Fetches now outlast
  their callers, and a reader tries two more neighbours first.

On separate machines neighbours later won the main job too; `trails.md` has the figures.

Not tried: other sizes of group than 16, a second level of keepers, and serving from the views' own cache.

## Patience for a store that then dies

Patience doubled whenever a silent store proved alive, so four pauses in a row stalled a job for 2.2, 4.1, 8.1 and 16.2 s. The history says
nothing of whether there is a crowd now. After 2 s of silence a reader therefore pings up to four other stores, and withdraws the pardon if half
answer in 0.5 s. The stalls are then 2.1 s each. The silent store is pinged too. At first it wasn't, and stores that were slow only to read lost every pardon, so that no read ended. A lower cap would have been simpler, and would have applied in a storm too.

At 92 workers a store, run side by side at a load average of 180, the shared set took 171 s and 2,623 MB a store without this, and 166 s and
2,584 MB with it. A store that dies while most others are that crowded can still cost 16 s.

## What neighbours gained

Feeds have since replaced neighbours, and this benchmark went with them.

Seconds until the slowest worker has read data that two stores hold:

| Workers a store | 20 MB of small files: stores alone | With neighbours | 32 MiB of one file: stores alone | With neighbours |
|---|---|---|---|---|
| 2 | 4.1 | 2.7 | 4.9 | 5.1 |
| 23 | 36.9 | 4.3 | 71.5 | 19.6 |
| 92 | 165 | 14.8 | not run | 55.2 |

Here the stores' links are the only limit. Workers that are short of CPU gain less, or lose.

### How these were measured

```sh
go test -run '^$' -bench 'FanOut' -benchtime 1x -timeout 1h ./internal/reader/site
```

Each figure in the tables is one run on an 8-core AMD EPYC virtual machine, with what every store and worker sends capped at 16 MB/s.
