# Where a mount's six seconds go, and its wake-ups

## The problem

Sixty mounts on 32 cores took 16 to 18 s, against a target of 10, at 6.3 CPU-s each. [The floor](floor-of-a-mount.md) had been counted on three cores, where a follower took 4.5.

**The difference has two causes that no small rig shows: wake-ups between many cores, and memory that the host has yet to supply.** The first is now mostly gone. The targets are still missed.

## The account

`perf` with kernel stacks, on ten shared cores that were full, up to the moment when the last worker was ready. Times are ms for a mount, as the mean of a burst's fronts and followers.

| Step | 10 mounts, used memory | 20 mounts, partly fresh memory |
|---|---|---|
| Listing a share, and the first read with what is streamed after it | 130 | 180 |
| Round trips: the agent's two calls; the loader's sleeps and wake-ups | 410; 240 | 420; 240 |
| Answering lookups; mapping the list; marks and other reads | 180; 120; 110 | 250; 135; 120 |
| The loader's walks, dentries and inodes | 450 | 560 |
| Unpacking, and the rest of a leg | 620 | 470 |
| Pushes | 400 | **1,090** |
| Receiving: TLS, sockets and gRPC | 470 | 580 |
| Fresh pages for packs | 75 | **300** |
| Checks: BLAKE3, signatures and xxh3 | 130 | 140 |
| Passing feeds on | Under 15 | 50 |
| Go's scheduler and monitor; collector; growing stacks | 150; 90; 55 | 160; 90; 75 |
| Watching the table of mounts, which others kept changing | 35 | 60 |
| The reader's shared files | 590 | 740 |
| The rest | 190 | 170 |
| **In all** | **4,450** | **5,830** |

The first had S2 packs and the second LZ4. Joints cost about 0.3 s more than S2. Unmounting takes another 0.3 to 0.5 s, after the clock has stopped. It is most of the contended locks in a profile of a whole run.

- **A page costs 4 µs at its first touch in a virtual machine, and 0.3 afterwards.** A mount touches 1 GB. A new machine's first burst of 60 took 39.2 s, and its second 17.0.
  The storm's machines are new, which may be why its mounts took 7.8 CPU-s in one sitting and 5.9 in another. That wasn't tested.
- **A ready worker costs the others little.** All finish within a second or two of each other, and in the storm a machine gets 2.4 MB/s of the link.
- **A view that waits for its turn fetches nothing beyond its window,** but it costs about 0.2 s more. Its nice threads come one at a time, so the agent sleeps 57,000 times in place of 30,000.
- **A front costs 9.5 CPU-s** with its loader, and up to three race by design.

## Wake-ups

We had believed that six threads keep the agent's queue full, as they do for a server in C. Counted, the agent slept about 43,000 times for 46,000 lookups. So nearly each lookup wakes two threads, usually on other cores.

*The small rig* is eight followers with empty agents on ten shared cores. Variants ran at once on different agents, and stopped at their first cold read.
*The large one* is 60 mounts on 32 quiet cores with used memory, one run for each figure.

| | Small: CPU-s of agent and loader, two runs | Large: job p99, s | CPU-s a mount |
|---|---|---|---|
| Before | 4.21, 5.03 | 18.3, 20.1, 17.9 | 6.39, 6.70, 6.31 |
| One worker answers the loader | 4.02, 4.42 | 16.7 | 5.96 |
| **That, on one core with the loader's threads** | 3.90, 4.65 | **15.6, 16.1** | **5.48, 5.72** |

On the large rig, samples in the wake-up after an answer fell from 1,749 to 610. **On four cores it gains nothing:** 4.20 and 4.08 against 3.98 and 4.09, with turns. So the storm's machines of four cores won't show it, and a site's large ones will.

**When to share a core.** Forced on idle cores, it takes a lone follower from 1.1 s to 2.0. The table's runs did so while under a quarter of the machine's cores were idle. But a lone follower fills four cores by itself, and a cpuset hides the machine.
So the rule that was kept asks only the loader's own clock: it keeps to one core while it uses under 0.4 of one. On the small rig that took 3.87 and 3.94 against 4.03 and 4.28.
A lone follower took 1.02, 0.99 and 1.12 s against 1.21, 0.97 and 1.04. Beside ten busy loops, forcing it took 2.5 and 3.8 s against 2.3 and 3.1.

## Joining

A `mount` started two helpers, each with a mount namespace of its own. Making one copies the machine's table under its one lock, and ending one waits for all cores. Now one helper makes both copies, in no
namespace unless there are scratch directories to bind. That leaves one such wait of three. A loader's start no longer reads the table, unless its view has a layer. On a machine with a load of 230, fifteen mounts of each program in turn took 515 ms at the median, against 780. The two programs differed in other ways too.

## Turns that move up

The later half of [the turns](turns.md) share the kernel's last level, so half of a crowd finishes together, and then needs 6.5 s of the link. We tried moving each view up by one turn a second, so that the levels are used again.

A fluid model has 188 machines of eight views, in which a level is worth a tenth. It gives the job p99, in seconds after the files begin to flow:

| Work on a machine; on the link, s | 15; 13 | That, on uneven machines | Those, with 15; 24 | 22; 24 |
|---|---|---|---|---|
| As it is | 21.0 | 23.2 | 29.0 | 33.1 |
| A turn a second, three levels apart | 19.3 | 23.0 | 28.8 | |
| That, if the first packs come 4 s late | 20.2 | 23.1 | 29.8 | 35.5 |
| A turn in 1.5 s, with those late packs | 19.1 | 22.7 | 28.9 | 32.8 |

**It wasn't kept**, but for [its patch](turns-that-move-up.patch), which also has the idle class. A clock that runs ahead of the machine puts the early turns level before any has finished, and in the storm the first finished 6 s after the front. The slowest machine sets the p99 on uneven ones, whatever the order.
Eight real followers on four shared cores showed no clear gain: the mean of their ends was 0.73 and 0.82 of the last, against 0.76 and 0.83.

On the large rig, with hydrated files, turns for a crowd of any size and a link that needs 13 s for the first reads, one run each:

| | Job p99, s | Median job |
|---|---|---|
| Turns as they are | 26.4 | 18.7 |
| A turn a second, three levels apart | 25.6 | 18.0 |
| That, with the late turns in `SCHED_IDLE` | 25.3 | 17.8 |
| That, with the worker in `SCHED_BATCH` instead | 26.2 | 18.5 |

Those differ by no more than equal runs do. In the first three nobody had the shared files before second 9, whatever its turn. We suspect the front, which no follower can pass, but didn't trace it.
The model's last row is the one to try in a storm, with a turn's lifetime at 30 s.

## What gained nothing

| On the small rig | CPU-s, beside the control | |
|---|---|---|
| Giving out legs six at a time | 5.60 against 5.64 | The agent slept as often |
| The worker in `SCHED_BATCH` | 5.24 and 4.55 against 5.09 and 4.32 | |
| Legs of 56 blocks and 4 MiB | 4.14 against 4.18 | |
| Growing each goroutine's stack at its start | 4.21 against 4.18 | |
| 32 processors; 2 | 3.95 against 3.95; 4.84 against 4.92 | |
| Huge pages for packs, once more | 4.92 against 4.18 | |

Not built:

- **Dropping pages behind the job,** so that the kernel uses the same ones again. It would spare first touches, which real machines don't pay for, and each later process of the job would read its files again.
- **READDIRPLUS for a leg's files.** A leg has two files in each directory, so it would halve half of the round trips, and add an open and an inotify event to each.
- **Answers prepared with a leg,** for about 90 ms.

## Jobs of different users

Ten mounts on the shared cores, in turn: root's took 19.0 and 35.9 s at 7.1 and 9.5 CPU-s each, and those of two ordinary users 23.8 and 30.7 s at 7.8. No answer was wrong, and the noise hides any difference.

## What stands in the way

- **Sixty mounts in 10 s** need 3.5 CPU-s each. The reader, the pushes, the names and the unpacking alone are 3.1 on a quiet host.
- **The first seconds are the fill's.** With five mounts on quiet cores, all have listed at 0.3 s, and the front passes about 30 files until the region has landed at 2.5 to 3 s. The pass then takes 1.8 s.
  Nobody knows the order sooner, and the fill costs the site 20 CPU-s.
- **Listing** is as [walks-ahead](walks-ahead.md) left it. Followers wait for the fill anyway, so it isn't on their path.
