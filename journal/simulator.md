# The simulator

## The problem

A storm takes 254 machines, and the design must also hold for 10,000 workers, which nobody can rent for a trial. Single runs on
real machines also differ by 4 s, which hides most choices.

## What is real

`internal/lab/sim` runs under `testing/synctest`. Views, prefetch, feeds, reading lists, the tracker and the link's queue
(`link.Order`: shares, turns, allowances) are the product's code. A frame is a hole, and a pack is given the capacity that the real
one would have, so the caches evict packs as they would. The shared set and its orders are the benchmark's.

| Modelled | As | From |
|---|---|---|
| A worker machine | 8 mounts on 3.3 cores, shared by weight | 4 cores, less 8% steal and 10% idle |
| A mount | 5.6 CPU-s to read the shared set, 0.8 to list, 5 ms a MB sent or received: 9.2 s | 9.5 s in the quarter storm; a front's pass takes 5 to 6 s |
| A store | 1.7 cores, 7 ms a MB sent or received, 25 ms a MB sealed anew | Its CPU and traffic in the timelines; the last is an estimate |
| A network | 320 MB/s in and out together, in order of arrival | Measured |
| The link | A fixed rate, 66 ms for a cold block | Measured |
| A turn | Half of a reader's CPU runs nicer, at 0.3 of a nice value's nominal effect | **Fitted** to the first job's time |
| A listing | A log-normal wait | Measured |

Left out: the diff's load, hedges and second copies, the link's windows, disks, lookups, pins and their renewals. Frames that don't
come in packs weigh nothing in a cache, so a front's fill always fits. `Coarse` merges small files, with their bytes and CPU. All runs below
use 25 or 50, which leaves a few thousand files, so the policy's counts of blocks reach further than they really do.

A seed fixes the files, jobs, timing and victims. It doesn't fix the order of goroutines within an instant, so seeding the real code's
random picks would have gained nothing, and they are left alone. Two seeds differ by about 1 s on the plain burst, and by 6 to 8 s in Mixed.

Wrong guess: that a bubble's timers are cheap. Each `Timer.Reset` makes the runtime scan all of them, which took 37% of the time.

## How far it is off

Times until a job is ready, in seconds: first job, median, p99.

| Burst | Measured | Simulated |
|---|---|---|
| 128 mounts, 16 stores | 15.5, 23.0, 28.4 | 13.8, 21.6, 24.3 |
| Quarter storm, window of 96 MiB | 24.8, 32.0, 41.0 | 19.8, 28.1, 37.6 |
| The same with Faults (the simulated ones strike earlier) | 30.7, 37.6, 44.1 | 22.9, 30.3, 38.5 |
| Quarter storm, with waves | 20.9, 29.4, 38.2 | 20.2, 28.2, 37.9 |
| Full storm on slow hosts, link at 188 MB/s (simulated: 8% of the machines at half speed) | median 44 | 20.2, 37.9, 54.7 |

The costs come from the first two, so only the others test the model. It is optimistic, by 1 to 14% in p99 and 4 to 19% in the median:
real machines are uneven. Bytes from the site over bytes read: 0.44 measured and 0.43 simulated in the quarter storm, 0.47 and 0.41 with 128 mounts.

## From 1,500 to 10,000 workers

Workers stop once they have the shared files, and listings take as long at both sizes. The short list has a quarter of the files. Its
larger run takes 3 minutes and 6 GB; that of the whole list took 17 CPU-minutes and 13 GB, and is from before the waves.

| Workers; stores | Short list: 1,500; 56 | 10,000; 256 | Whole list: 1,500; 56 | 10,000; 256 |
|---|---|---|---|---|
| **Time to have the shared files, job p99** | 7.7 s | 8.2 s (**1.06**) | 25.1 s | 26.3 s (**1.05**) |
| A store's calls served, the most | 382 | 356 | 1,321 | 1,331 |
| Its MB sent, the most | 371 | 410 | 1,655 | 1,670 |
| Its peers, the most | 211 | **356** | 284 | **899** |
| A worker's calls made: mean; most | 108; 653 | 103; **1,258** | 299; 2,563 | 360; **5,169** |
| Its peers: mean; most | 13; 58 | 14; **258** | 16; 71 | 24; **258** |
| The home node's calls | 22,369 | **146,789** | 41,825 | **424,788** |
| Report; Join | 1,700; 1,497 | 10,188; 9,997 | 1,848; 1,497 | 10,456; 9,997 |
| Follow, on all three catalog nodes | 53,904 | 359,874 | 111,362 | 1,194,125 |

The time meets its target of 1.3. **"No growth" is missed** in three ways:

- The home node hears one Report and one Join from each worker, and is connected to all.
- Each follower makes 36 to 120 calls of Follow, one for each report that it keeps up with. They spread over the voting catalog nodes, at
  about 15,000 a second each. At an assumed 100 µs a call that is 1.5 cores.
- A front reads from every store, and a worker that is seated at the stores asks another one for each pack. So their peers, and the stores', grow
  with the stores, until there are more stores than packs. Peers count all that a process ever spoke to; idle connections close after 5 s.
  One order of stores for a whole feed would end that, but its inner stores would send more than the rest. Not built.

## Trees

1,500 workers, a link of 350 MB/s, one run each. Each cell is p99 of the time to have the shared files, and of the time until ready. Faults strike when the
first worker has read 30% of its files, and the jobs that are hit don't count.

| | Four parents, growth 4/3 | One parent, two children (0b75491) | Swarm (044f601) |
|---|---|---|---|
| Plain | 25.8, 37.5 | 28.8, 36.7 | 25.9, 38.8 |
| Another seed | 26.9, 37.6 | 29.5, 37.3 | |
| 8% of the machines at half speed | 42.8, 42.9 | 51.9, **52.0** | 41.1, 41.2 |
| 1% die, 1% pause, 1% crawl | 26.1, 38.0 | 28.2, 35.8 | 26.5, 36.9 |
| All fronts die | 26.2, 38.9 | 32.4, 37.9 | 26.1, 39.2 |
| The home node dies | 25.9, 37.5 | 31.8, 37.3 | 26.0, 38.4 |
| Mixed, half the list | 26.1, 36.7 | 34.5, **42.5** | 42.0, **42.1** |
| Joins, plain | 1,497 | 1,497 | 375,970 |

In the swarm the home node picks a parent for each pack, at random among those who asked for it earlier and have fewer than three children.

**The four parents stay.** On even machines the link sets the time until ready, and all three are within 2 s. The fixed tree is even a little ahead there,
probably because its leaves forward nothing, finish early and start the link. It loses 9 s once some machines are slow, as real ones are. The swarm gains nothing
for 250 times the joins; in Mixed its median is better (20.1 against 24.5 s) and its tail worse.

## Turns

| Ready: first job, median, p99 | Equal shares | Turns | Turns, if nice had its nominal effect |
|---|---|---|---|
| Plain | 23.1, 31.4, 40.5 | 20.2, 28.2, 37.5 | 15.2, 25.0, 34.7 |
| 1% die, pause, crawl | 22.7, 31.2, 39.6 | 21.4, 29.5, 38.0 | |
| Mixed, half the list | 10.6, 25.3, 37.7 | 12.4, 24.5, 36.7 | |

Equal shares is a key of the scenario, and keeps the waves' trees. Turns gain 1 to 3 s, and stronger ones at most 3 s more: a machine needs 22 s for its mounts,
and the link then 18 s. Holding each later wave back by 2 or 3.5 s changed the quarter storm's p99 by under 0.7 s (a few lines in the simulator, never committed).

## What it found

| Fault | Fix | Gain |
|---|---|---|
| A front never looked for another list. A job that read one file of its own first, or a follower that reached a new home node too early, read everything alone | A front whose last 32 files lie on another list moves there (83d86d7). Going by 16 blocks (f1d485f) also moved fronts that shared a library: 2.5 times the joins in Mixed | From none of its bytes by a list to over half |
| Each wave of each feed had four seats at the stores, so 30 programs overloaded them | A feed that begins beside another has one tree | Mixed, two seeds: p99 35.3 to 29.6 s, and 40.9 to 37.1 s |
| A worker left its last parent for being slow, and all below it asked that store for each block | On its second round it stays (3ff5dc7) | 48 readers of a file at one store: 19.8 to 15.6 s |

**Still open: timeouts under overload.** When the stores are full, packs are given up half sent, and gathered many times. Mixed in the quarter storm, with half the list,
gave up 21,000 to 30,000 packs, and its p99 was 41 to 45 s. Timeouts that grow fourfold after each stall, and learn from stalls, gave 4,000 and 38 s (cebffe6). Six variants
gave 36 to 42 s. Each of them made a crawling parent cost more than `TestABadParentCostsAMoment` allows, so none is kept. At first this looked like a
collapse to 65 s, because the model charged a pack that was given up in full.

**Also open:** since read-ahead has a credit, reading all 400 blocks of a cold file of 100 MiB in random order waits for the source 363 times, against 367 with the
rule for the rest of a file turned off. Likely parts may be spending the credit; that was not confirmed.

By reading, not shown in a run: a store's 192 flights are shared by all users, and a file's pack holds one for up to 20 s while the link is busy.

## Mutations

Each of these 65 changes failed a test, on read-ahead as it was before `columns-and-rows.md`. Ten did not at first, and the view's part had no cheap tests at all; `sim/policy_test.go`, `prefetch/limits_test.go` and
`view/blockcache_test.go` were added.

| Part | Turned off, or its limit lifted | Seen by the tests of |
|---|---|---|
| Read-ahead | The opening, near and far windows; far only if cold; the near and far limits; the likely end; the whole file, and its need of half the budget | `prefetch` |
| Lists | Packs; packs only if wanted; the window's limit and slow start; packs out; blocks known ahead; idle questions; stale by packs, by misses; the wait for a front, and its credit; the bounds on held, seen and unreported blocks | `prefetch` |
| Back-offs | Of looking for a list; the three gaps between reports; of fills, by rounds and when unread; of a parent | `prefetch`, `feed` |
| Fills, turns | Fills; their price; the crowd's weight; cold only with look-ahead; turns, and their lifetime | `prefetch` |
| Budgets | Both openings; the reserve; the site's balance; both caps on a crowd | `prefetch` |
| The view's read-ahead | All of it; its calls; its budget; finding a file cold; the whole file; the file feed; earning; charging | `sim` |
| The view's lists and fills | Packs; waiting for them; a front's budget; fills; look-ahead never, and always; hydrated only; a fill's budget, spending, room and batches; going on to the stores | `sim` |
| The cache | Its capacity; protecting unread blocks, and for how long | `view` |

## Out of step

The model lacks joint packs, relayed listings and runners. For a quarter storm on dec6a904 it gives 21.3, 28.4 and 37.3 s (first job, median, p99), where two real runs gave 18.4, 24.6 and 32.9.
The commit "Give the simulator joint packs, relayed listings and today's costs" gave 15.8, 23.2 and 31.5 s, with costs taken from those runs. It was reverted, since
`TestAFrontSpendsItsFollowersBudgets` then failed in 36 of 400 runs, against none: no fill began.

**That was the test's mistake.** A trace of a failing run shows that its front waited for only two files. The guess that shares the second wait had brought the other eight, and landed at the same simulated instant.
If it came first, the third read was no miss, and a fill needs three. The job had all that it read, and its next wait would have begun the fill. The test's four files are now of different kinds, which no guess brings. Its bound is the same.
With those costs it then passed 400 runs of 400. They are still left out, since the other tests have had only two runs with them.

`TestWithoutLookAheadOnlyOpenedFilesCross` once read 200 files. Like that it failed 15 runs of 400, each time only because no fill began; the bytes that crossed were exact. In five traced runs the first view's list had brought a third to a half of the bytes,
and the view waited for a store 67 to 122 times. A miss doesn't count towards a fill while a list brings files, which is the likely cause. It keeps its 1,000 files.
