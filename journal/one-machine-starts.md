# The starting targets on one machine

## 21e5c69f against c593eaaa and cc46aab

Each pair ran in turn on its own quiet 32-core AMD EPYC virtual machine, the older first, with a new seed for each run. Each program's warm-up is in brackets.
No answer was wrong, and no worker failed.

21e5c69f's lab ran both it and c593eaaa:

```sh
MOUNTS=5 bench/variants.sh ./farsnap again --other-reads 20000 --program PROGRAM
bench/variants.sh ./farsnap plain --program PROGRAM
```

| Seconds | c593eaaa | 21e5c69f | Ratio of medians | Target |
|---|---|---|---|---|
| 5 mounts, job p99 | (15.03) 8.14, 8.47, 8.33 | (4.63) 4.39, 4.63, 4.39 | 0.53 | 4: missed |
| Their second burst | (7.19) 6.73, 6.73, 6.57 | (2.76) 2.86, 2.88, 2.76 | 0.42 | 1.5: missed |
| CPU of an agent and its reader, as `again` reports it | (5.74) 5.13, 5.15, 5.13 | (7.15) 7.39, 7.58, 7.24 | **1.44** | |
| The reader's part of that | (2.03) 1.83, 1.84, 1.84 | (0.77) 0.78, 0.83, 0.76 | 0.42 | |
| 60 mounts, job p99 | (33.42) 16.25, 15.84, 15.77 | (15.47) 16.27, 15.46, 15.07 | 0.98 | 10: missed |
| There, the median job | (32.32) 14.83, 15.13, 14.91 | (14.66) 15.53, 14.50, 14.05 | 0.97 | |
| There, CPU of an agent and its reader | (13.60) 5.68, 5.64, 5.51 | (5.46) 5.71, 5.40, 5.35 | 0.96 | 3.5: missed |

**Five mounts start in about half the time, but their agents use twice the CPU:** 6.6 s against 3.3. These runs don't show which change spends it.
**Sixty mounts are level.** The medians differ by less than c593eaaa's own range, and the slowest timed run is 21e5c69f's.

cc46aab can only be run by its own lab, so each side ran its own `lab burst --files 5M --workers 20 --mounts 20 --look-ahead --cache 1GiB --json`.

| 20 mounts | cc46aab | 21e5c69f | Ratio of medians |
|---|---|---|---|
| Job p99, s | (32.63) 22.52, 22.14, 20.34 | (12.96) 9.91, 12.06, 13.16 | 0.54 |
| The median job, s | (31.81) 22.51, 22.12, 20.34 | (12.54) 9.86, 8.71, 11.78 | 0.45 |
| CPU of an agent and its reader, s | (29.16) 15.52, 15.08, 14.28 | (8.25) 7.97, 8.31, 7.72 | 0.53 |
| MB read by each mount | (788) 705, 705, 699 | (873) 719, 927, 1,002 | |

That is no clear gain on 6283457, whose ratio to cc46aab was 0.57 (below). On both machines the very first run was far slower than the rest, so the warm-ups don't compare.

## 4637c53 against 0640bcf

`bench/variants.sh` and `bench serial` on a quiet 32-core virtual machine, the two programs in turn, with a new seed for each run. No answer was wrong, and no worker failed.

| Job p99, s | 0640bcf | 4637c53 | Target | |
|---|---|---|---|---|
| 5 mounts | 9.6, 10.5, 9.4 | 8.5, 8.4, 8.9 | 5 | Missed |
| 60 mounts | 21.5, 19.8, 17.2 | 15.0, 15.1, 15.8 | 13 | Missed |
| There, CPU of an agent and its reader | 7.8, 7.3, 6.6 | 5.3, 5.4, 5.7 | 4.8 | Missed |
| Mixed | 37.7 | 25.5, 25.1, 26.9 | 1.5 times the plain burst | Missed: 1.7 |
| Again | See `burst-trials.md` | 14.5, 13.9 | The plain burst | Met |
| Real, one mount, over the local disk's 1.5 to 1.9 | 3.0, 3.1, 3.0 | 3.3, 3.2, 3.4 | 2 | Missed, and a little worse |
| Real, 20 mounts, likewise | 5.6, 5.5, 5.4 | 5.7, 5.7, 5.3 | 3 | Missed |
| Spread; its median job | 14.7; 11.8 | 12.8; 9.6 | | |
| Serial reads, files/s | 6,900, 7,500, 7,900 | 7,700, 10,500, 10,800 | 10,000 | Missed once |

0640bcf is faster here than where the targets were set. As ratios to it, the first three targets are 0.43, 0.55 and 0.5, and the medians are 0.88, 0.76 and 0.74.
Five mounts took 6.6 to 7.7 s in an earlier sitting, on 26c9605, when 0640bcf took 9.7. We didn't find why they take a second more now.

With default settings, 20 mounts took 2,101 s on a build from just before 46bc7e3, and 2,065 s on 0640bcf, for 61 and 46 CPU-seconds each. The two ran once, side by side, with caches of 256 MiB,
on a machine whose load was 300 to 700. That is level, and says nothing of the 1,340 s that a quiet machine took: the floor is 20,000 round trips, or 1,200 s.

The baseline, cc46aab, can only be run by its own lab. With `lab burst --files 5M --workers 20 --mounts 20 --look-ahead --cache 1GiB` it took 22.0, 23.5 and 22.1 s,
and 6283457 in turn with it 13.2, 12.5 and 11.4. An agent and its reader took 14.5 to 15.4 CPU-seconds, against 7.6 to 8.5.

## 60 mounts, and their CPU

**The roofline** is the cores. At a follower's floor of 3.1 s (`follower-cpu.md`, which has the profile), 60 need 6 s of 32 cores, and can't begin until the front is ahead, after about 3 s.
Today they take 320 CPU-seconds, and the site about 100 more.

| Attempt | p99, s | CPU of an agent and reader |
|---|---|---|
| As it was, with turns from a crowd of 32 | 30.6, 23.6 | 9.4, 6.9 |
| Still turns, with fewer wake-ups in the runtime, and the worker bound to its reader's core | 22.5 | 6.4 |
| **No turns** | 16.6, 15.2 | 5.8, 5.6 |
| **That, with fewer wake-ups in the runtime** | 15.1, 14.4 | 5.4, 5.3 |

All had BLAKE3. **Turns had made it slower than 0640bcf**, which took 22.6 s there. The first job was ready at 11 s and began to stream. The link, source and stores then spent 110 to 190 more CPU-seconds
at full priority, while the late jobs were nice. Turns exist to overlap loading with first reads on the link, and 60 of those take it 0.2 s. So they now need a crowd of 128.
More mounts than that on the site's own cores would meet the same cost.

## Five mounts, and serial reads

**The roofline** is one reader's chain of 64,000 requests. Each wakes two halted cores, and the C pair of `lean-mount.md` needs 6.2 s for that, or 1.4 s on one core. Unpacking zstd adds 0.7 s, and the
first cold reads about 2 s. Agent and reader compute for 6 s of the 8.5.

| Attempt | Five mounts, s | Serial reads, files/s |
|---|---|---|
| Colocation, and scheduling policies | No gain: `lean-mount.md` | |
| Fewer wake-ups in the runtime (kept) | 7.4, 7.4, against 7.7, 6.6 | |
| On top of that, polling for 300 µs after every reply (66fdad6) | 10.3, 9.8, against 8.5 | 7,200, 8,300, against 9,800, 11,300 |

The serial reads in `lean-mount.md` are of the burst's larger files, each after a failed lookup, so they don't compare with these.

## Real

**The roofline** for one mount is the local disk plus about 27 waits for the source, or 1.8 s. `look-ahead.md` has the trace, and four attempts. Polling after every reply gained 0.5 s here
(4.6 and 4.7 against 5.1 and 5.2), and wasn't kept for what it costs above. Twenty mounts need 100 CPU-seconds, of which Python takes 70. That is 3 s of the machine, and little of it can overlap the front's cold waits.

Twenty took 10.0 s at first, against 0640bcf's 8.1. A trace of every wait showed why. The import ends in a large library, the front went on saying that it was reading that, and each follower waited 1.5 s for it.
A front now takes that back after 250 ms without a read (46bc7e3): 7.5 and 6.9 s.

## Mixed

**The roofline.** Twelve jobs run about eight programs. Each program needs a front, which takes the whole region, and its few followers unpack zstd. Early jobs stream meanwhile. By the processes' CPU, agents take 325 s
against the plain burst's 205, and the stores 154 against 58. That is about 700 CPU-seconds after the seed, or 22 s of the cores. Regions are 25 GB where eight would be 12, and three quarters go unread.

One seed, one run each, on 3764629:

| Attempt | p99, s | Regions, GB |
|---|---|---|
| As it is | 27.1 (the machine's first), 24.3 | 24, 25 |
| A new front late in a list counts no crowd for a second | 23.1 | 27 |
| One racing front, and no challengers in a small crowd | 23.9 | 21 |
| A follower that becomes a front takes no region into memory | 60.1, with a median of 21.9 | 12 |
| LZ4 for every crowd | 28.5 | 38 |

None was kept. Before the two fixes to lists, two other seeds took 31 and 41 s. An agent can reach 1.7 GB in Mixed, so 60 come near the machine's 125 GB.

The simulator showed the second fix. When two lists start together, a front soon goes over to the longer. Its followers then waited for its lease, and left one at a time, 600 ms apart. They now go at once (9717ca6).
Its gain wasn't timed by itself.
