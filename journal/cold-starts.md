# Cold starts of real programs

This follows [look-ahead](look-ahead.md) and [read-ahead](read-ahead.md), whose rules were tuned to the burst and to one import.

## The problem

A cold `import torch` took 13 s longer than on local disk. To count its waits without the noise of busy cores, we recorded every read of six programs from conda-forge on a mount,
and replayed them through real views in the simulator: 66 ms a wait, 500 MB/s, and 20,000 files a second at the source. "Mapped" is made up: 7,000 of 60,000 small files, and 60 faults
in each of 14 libraries of 1 GB in all, which aren't marked executable.

The small files weren't the trouble. Of torch's 149 waits, 100 were for three libraries of over 64 MiB. No fill took those, they came whole only after one wait for each 5 MiB,
the budget was gone by then, and their class was the link's lowest.

## Each change

Seconds over local time, for one view / the slowest of ten. Each row adds to the one above. One run each; runs differ by about 0.2 s.

| | torch | JAX | SciPy and others | R | g++ | Mapped |
|---|---|---|---|---|---|---|
| Before | 10.1 / 7.9 | 7.0 / 7.5 | 1.8 / 2.1 | 1.0 / 1.5 | 0.7 / 2.1 | 16.4 / 13.2 |
| A file of any size comes whole once its waits are worth its length, in look-ahead's class; waits add to the budget; the new fill (below) | 3.7 / 3.5 | 3.5 / 3.9 | 1.6 / 2.2 | 0.9 / 1.4 | 1.0 / 1.9 | 5.5 / 5.3 |
| An executable comes at the jump after its header | 3.2 / 3.2 | 2.2 / 2.3 | 1.9 / 2.2 | 0.9 / 1.4 | 1.0 / 1.9 | 5.5 / 5.3 |
| Directories near those visited come first | 3.0 / 3.1 | 2.1 / 2.3 | 1.8 / 2.2 | 1.0 / 1.4 | 1.0 / 1.9 | 5.4 / 5.4 |
| A cheap fill uses up few of its ancestors' misses | 3.0 / 3.5 | 1.8 / 2.1 | 1.5 / 2.1 | 1.0 / 1.1 | 1.0 / 1.9 | 5.4 / 5.2 |
| **Batches leave 5 µs a block apart, so that their order holds** | **2.9 / 3.0** | 1.7 / 2.0 | 1.4 / 1.9 | 0.9 / 1.4 | 1.0 / 1.9 | **5.4 / 5.1** |
| One view's waits, before and after | 149, 42 | 103, 22 | 25, 22 | 14, 14 | 10, 14 | 242, 83 |
| Its MiB on the link | 398, 610 | 256, 284 | 196, 205 | 177, 177 | 199, 199 | 296, 528 |

The second row's parts weren't timed apart. A lone g++ got slower. The likely cause is that `cc1plus` now comes when it is read, and not with the whole environment.
Most waits that are left are for blocks that have been asked for already, so the floor is the site's rate: torch's 30,000 files and 610 MiB, and Mapped's 60,000 files.

These gained 0.3 s at most on any program, some lost as much on another, and none was kept: pricing a region at half its bytes; executables first in a fill; ordering by nearness before kind;
counting a wait for a large executable towards its region; counting 32 KiB for each file in judging what is foreign.

**A wrong turn.** At first a fill took all of its misses from the directories above. Fills of 20 files then kept their environment from ever being filled, and Mapped took 50 s.

## Real processes

`farsnap run` on a new btrfs lab, on a 32-core machine, in turn. The new build also has runners and the other changes of its time, so this isn't look-ahead's gain alone.

| Seconds | Local disk | c593eaaa | Now | MB on the link |
|---|---|---|---|---|
| `import torch` | 3.4, 4.0, 3.2 | 18.4, 17.1, 16.1 | 9.3, 8.0, 7.9 | 430, then 690 |
| The Real variant's imports | 3.6, 3.8, 3.4 | 11.0, 8.3, 7.6 | 7.6, 6.8, 6.3 | 260, then 270 |
| Mapped, ten mounts in two jobs | | 21.4, 16.6, 16.4 | 8.9, 7.4, 7.6 | 1,180, then 1,550 |

The targets were local time plus 3 s, plus 1.5 s, and 7 s. **All three are missed**, by about 1.5, 1.7 and 0.6 s. This host ran Python at half the speed of the one where they were set.
For torch, the library's directory is asked for at 0.8 s and has come by 2.0, `lib` by 3.0, and the largest libraries by 3.5. The link needs 0.6 s of that.

## What a fill leaves out

Look-ahead took data sets that lay beside an environment, for two reasons. One wait counted in full for every directory above it, so a script beside the environment bought the whole
project. And a fill took whatever was there. Now a fill spends its waits, and leaves out any subtree of over 64 MiB in which under a 64th of the bytes have an extension that the job has read.
Filling each extension by itself would be more exact, but each would have to earn its own fill, and the burst has six. That wasn't built.

## The budget

A wait adds what the link could have carried meanwhile, up to the 1.9 GiB that a front could already spend. Without that limit, a job that samples a huge data set would use half of the link for good.
The cost: with look-ahead, a job that reads 3% of a gigabyte at random now fetches all of it. The rest of a file that is read at random needs no budget, since a wait for each 5 MiB already holds it to a twelfth of the link.
In the simulator, 200 workers had a p99 of 25.2 and 27.2 s against 25.5 and 26.1, and in Mixed 32.2 and 33.1 against 33.6 and 32.3.

## The cliffs

`internal/lab/sim/shapes_test.go` has these as counts. The figures are from real processes.

| | Before | Now | The rule |
|---|---|---|---|
| 800 shuffled records of 640 MiB | 50 s | 10.6 s | As above. A lower threshold would also take whole files for a job that reads 3% of their rows |
| 200 clips of 4,200 KiB | None looked ahead | 770 of 820 MiB; 4.2 s | A long file that is read through counts for other long files only. So the burst's streams still bring no small ones |
| 60 headers | 240 MiB | 26 MiB | After three openings that weren't read to their end, none until one is |
| 256 queued direct reads | A round trip each | **The same** | |

`CAP_ASYNC_DIO` takes the last to 0.26 s, but breaks two promises. Every direct read then holds one of the kernel's 1,024 background slots, and can't be shed as read-ahead is: with the link cut,
`clients/stalled-read-ahead-takes-all-slots.sh` showed a hydrated file waiting. And by `fuse_direct_IO`, even a plain direct `read` then waits in `wait_for_completion`, beyond `SIGKILL`.
`io_uring` is no way round: `fio` took 4.1 s for 64 reads with it, as with `libaio`. A fix needs waiting requests that keep no worker, so that there can be 65,535 slots, and a watch for dying
direct readers in both the agent and the keeper. Reading the caller's queue from its memory would help only a caller that submits many at once, and would let it stall the agent.

## The burst's fill

With five mounts on 32 cores, the link's queue ran empty two or three times in each fill. The 16 batches that were out ended together, and the cache's room, counted before compression, held back the next.
Now 64 may be out, and one that has no room yet goes to the stores and is fetched from there later. The queue no longer empties. The fill ended 2.3 and 2.6 s after the first read on a quiet host, and 3.3 and 4.1 s after it
on a busy one. Before, it ended after 3.0 to 4.5 s, and twice after about 6, all on busy hosts. So the gain in time isn't established.

The floor is about 1.5 s: 0.4 for the first misses and the walk, and 28 CPU-seconds, of which compressing takes 17. These showed no gain, in one run each on the busy host: a fair share for large blocks beside small ones,
a first window of 90 MiB, and zstd alone at the source. A queue of second copies for waited blocks alone, with batches of bounded size, is in the history ("Copy a waited block ahead of a prefetch's"). During `import torch`, a copy
took 9 to 11 ms with it and 7 to 35 without, and the import was no faster.

Two leads are left. A store's threads waited 22 s in all for the lock of Go's heap, in 2.2 s, since each frame is allocated twice as it arrives. And the synthetic source writes its meter's file under
one lock at each read, which was nearly all of the source's waiting for locks. That is the benchmark's own cost, and was left alone.
