# The floor of a mount's CPU

## The problem

In [the full storm](where-the-time-goes-with-loaders.md) eight mounts fill four cores from second 7 to 24. The aim was 3.5 CPU-s for an agent, its loader and its reader, from about 6.

**It is missed.** The changes here save about 4%. A follower is within 1.4 times its floor, which is itself 3.1 s on the rig, and no part is above a fifth.

## The rig

Six followers with empty agents on three cores, and a hydrated site on two others. A reader in C makes the burst's calls on its 20,000 files (700 MB), and checks nothing. The virtual machine was shared, and
the same program took from 3.8 to 10.4 CPU-s, by what the host was doing. So variants ran **at once**, each on some of the agents. Equal variants then differ by about 3%.

## Where it goes

One `perf` profile at a quiet time, in ms for a follower, before the changes. The packs were S2.

| Part | Measured | Floor | What the floor counts |
|---|---|---|---|
| Unpacking | 640 | 570 | The decoder alone. LZ4 took 390 |
| Pushes | 610 | 520 | 175,000 pages, each allocated, zeroed, charged, pinned and copied |
| Receiving and checking | 640 | 400 | One copy in the kernel and one outside, AES, BLAKE3 and xxh3 |
| Fresh pages for packs | 310 | 220 | Packs are kept, for children and later jobs |
| About 45,700 round trips | 890 | 450 | 10 µs each, which is half of the busy host's figure below |
| Walking paths, and making dentries and inodes | 400 | 350 | |
| Mapping the list, legs, marks, the collector and the rest | 400 | 0 | |
| The reader | 570 | 570 | It makes about 500 requests, all of them marks |
| **In all** | **4,460** | **3,080** | |

The floors are the profile's own figures for the functions that can't be left out. On a busy host the parts that chase pointers grew most: finding a name took 450 ms in place of 130, and unpacking 970 in place of 640.

## Round trips can't be made cheaper by scheduling

A server in C that answers every lookup with "absent", for a client in C. Eight pairs on four cores, on the busy host, where the product took twice the table's time. Two runs each.

| Client's threads | µs for a lookup | Context switches for each |
|---|---|---|
| 1 | 20.5, 17.5 | 2.0 |
| 1, on one core with the server | 21.3, 16.1 | 2.0 |
| 6, as a loader has | 22.4, 19.2 | 1.3 |
| 6, with the server in `SCHED_BATCH` too | 18.5, 18.3 | 1.25 |
| 6, on one core with the server | 18.7, 15.4 | 1.25 |
| 24, so that the server never sleeps | 24.6, 21.5 | 1.06 |

We had expected batches or a shared core to halve it. Neither does: the switches that batches save cost no more than their threads' cold caches.

## Nor can they be left out

By the kernel's `fs/fuse/readdir.c`, `notify.c` and `dev.c`:

- **An absence takes a lookup.** Node 0 in a READDIRPLUS reply means "no attributes", and no notice makes a dentry. Absences are 20,000 of the round trips.
- **READDIRPLUS could bring the other names,** for at most a tenth of a mount, less its own calls. But it needs an open directory, and that tells inotify which directories a list has.
  A hidden directory of the same inodes would make no event, but neither the dentries that the job looks for. It wasn't built.
- **A push pins and copies one page at a time.** Pages can be moved from a pipe only into the reply to a read.

## What was tried

| Change | Effect | |
|---|---|---|
| A worker that answers a loader keeps a spare processor, and no longer takes [turns](turns.md#the-loader-takes-the-turn) | The loop and the scheduler: 293 ms to 234. With one worker on the busy host, 1,040 to 720 | **Kept** |
| `MADV_POPULATE_WRITE` for a pack | Faults: 266 ms to 229, 271 to 224 and 287 to 248. [Runs in turn](follower-cpu.md) had been too noisy to show it | **Kept** |
| One worker for a loader in place of two | 4.34 CPU-s against 4.33 | No gain |
| Two hands in place of six, for warmer desks | Pushes: 1,357 ms against 1,307 | No gain |
| Polling the device between the listings of a walk | 189 µs a directory against 167 with cold pages at the site, and 139 against 134 with warm ones | No gain. Idle cores weren't to be had |

Three of each program at once, each with its own site and its own choice of codec:

| CPU-s of a follower; its seconds | | | |
|---|---|---|---|
| e58bbfc4 | 5.85; 16.6 | 5.08; 14.4 | 4.22; 11.0 |
| Now | 4.78; 8.7 | 4.83; 14.3 | 3.79; 7.2 |

A burst of eight on four cores, with joining, listing and the readers' checks, took 5.2 CPU-s each. Starting the program, as `mount` does, took 70 ms.
**A front costs twice a follower,** 8.8 s: it takes the whole region. Of that, 0.46 s is its survey, which looks every 20 ms for files that have arrived.

## A real import

numpy, SciPy, pandas, scikit-learn, Matplotlib and SymPy from conda-forge, over a link of 60 ms, with look-ahead and an empty agent. The programs ran one after the other.

| Seconds | Local | Cold | Hydrated: `mount` | `run` | `run --writable` |
|---|---|---|---|---|---|
| e58bbfc4 | 3.2 | 8.2 | 4.9, 4.6 | 8.2, 5.5 | 7.3, 6.0 |
| Now | 3.4 | 6.9 | 4.0, 4.4 | 6.6, 6.4 | 6.7, 5.7 |
| Now, at a quieter time | 3.0, 2.5, 3.0 | 6.7 | 4.1, 3.5, 3.7 | 4.5, 3.8, 4.0 | 4.8, 4.2, 4.2 |
| The job's own requests now | | 1,850 | 760 to 950 | 880 to 990 | 2,200 |

## What stands in the way

The kernel's work for each page and each name, and the reader's, are 1.9 s. The bytes are 1.2 s more. Each further saving that we could name is under 2%: answers prepared with a leg,
lookups from the file's directory, one copy less from the socket, goroutines that keep their stacks. All of them together would leave about 3.8 s of the table's 4.5.
