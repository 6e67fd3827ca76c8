# Contents in shared buffers

A cold GB with two copies cost the daemons 8.5 CPU-seconds on the machine of the first profile, where a stand-alone pipeline with the same hops, checks and `crypto/tls` took 4.9.
The targets were 5.4 s for a cold GB, 1.9 for a hydrated one, 1.0 for the agent, and 65% of 10 Gb/s with everything on eight cores.
**All four are missed. A hydrated GB costs about a fifth less, and a cold one about the same.**

## The result

`bench/carry.sh` on eight cores of an AMD EPYC virtual machine that ran nothing else, but whose host was busy. Stores are on a disk. Two runs each, in s/GB.

| | 4464d678 | With counted buffers | Its source; stores; agent |
|---|---|---|---|
| Cold | 10.2 | 10.2 and 9.5 | 1.9; 6.0; 1.6 |
| Its rate, GB/s | 0.59 | 0.57 to 0.59 | |
| Hydrated | 5.1 and 4.9 | 4.4 and 3.7 | 0; 2.1; 1.6 |
| Its rate | 1.06 to 1.14 | 1.21 to 1.46 | |

On eight cores that were shared with other work, at a load of 100 to 170 and in turn: cold 10.1 and 10.0 before, 10.2 and 10.1 after; hydrated 5.1 and 4.8 before, 4.4 and 3.9 after.
The stand-alone pipeline took 7.1 and 6.4 there. So this machine is dearer than the first by a third, and the cold target would be about 7.4 on it.

## The design

A frame lies in a counted buffer of its own (`base/extent`). `wire.Frames` cuts a message into those as it arrives, so the protocol is unchanged. The store's flight, its hot cache,
the disk's queue, the second copy and the reply share that buffer, and so does the agent's cache. `Disk.Lend` reads into one.

- **One frame to a buffer, and not 1 MiB of them.** Caches drop frames singly, and one that stayed would hold the rest.
- **The memory is the collector's.** A buffer that nobody frees is only garbage. So error paths, and a read that a hung disk keeps, need no care. Only a free can be wrong, and there are few.
- A store's mistake would show as a bad checksum at the reader. Copies and maps use a frame after its check, so `ownFrame` never frees theirs.
- Builds with the race detector spoil each buffer as it comes back.

## Each change

These are from single profiles on the shared cores, in s/GB. Totals there move by a tenth between runs, which hides most of the rows.

| Change | Before | After |
|---|---|---|
| Stores receive into reused buffers: their page faults | 2.0 in one run, and little in runs on memory that the host had backed | 0.03 to 0.15 |
| Their copy out of the link's message | 0.09 | None, but all their copies came to 1.08 before and 1.07 after |
| The agent keeps the buffer that it received: all its copies | 0.43 | 0.30 to 0.36 |
| A stream's blocks are read with `O_DIRECT`, until they come a second time: the stores' reads in a cold stream | 0.43 to 0.48 | 0.06 |
| A directory source reads a whole block in place: its reads and copies | 0.54 | 0.46 to 0.52 |
| 32 direct calls to a store for 8: the agent's HTTP/2 reader, of a cold stream; a hydrated one | 0.32 | Not profiled; 0.09 |
| Calls run on goroutines that keep their stacks: growing them in the stores | 0.10 | 0.05 |
| A fresh buffer's pages come in one call | | Not measured apart |
| A pack's pieces are read straight into it | 2% of a follower, by a profile | Not measured |
| A store with several disks no longer copies what it reads | | Not measured |

The page cache still serves what is read again, which matters on slow disks. Such a block costs one more read than before.

Six mounts in a burst of 1M files cost their agents 8.1 and 7.6 s before the first of these changes, and 7.9 and 8.1 after. But the nodes took 66 and 72 connections for 37 and 42, so packs went back to eight direct calls.
At first the sockets' scratch buffers shared the frames' pool, where they were touched to their ends and spread over thirty sizes. They are apart again. One pair of runs with 60 mounts, before those
two corrections and with other changes between, took 21.4 and 23.9 s.

## Wrong guesses

- **That a copy less is its cost less.** Most of a copy's time is the first touch of memory that no cache has, about 0.1 s/GB. Without the copy, the next user pays that. A frame waits for a round trip's worth of others,
  a sync and a second store, so it has always left the caches.
- **The FUSE reply from the cache's own memory**, by `writev`. The agent's copy of 0.13 to 0.18 went, and the reply rose from 0.20 to 0.23 to between 0.37 and 0.41. It was dropped. It also needed loans through the view and each of its wrappers.
- **Huge pages for the heap around the buffers.** The stores' copies fell no more than their cipher did in that run, and clearing the pages cost 0.26.

## What stands in the way

A cold GB after the changes, from one profile on the shared cores:

| | Source | Stores | Agent |
|---|---|---|---|
| AES-GCM | 0.27 | 1.11 | 0.26 |
| Sockets, disk writes, FUSE replies and wake-ups in the kernel | 0.54 | 1.71 | 0.55 |
| Copies: four around `crypto/tls` for each hop, the disk's staging (0.25), the FUSE reply | 0.18 | 1.01 | 0.30 |
| File reads and syncs | 0.28 | 0.16 | |
| Checksums | 0.07 | 0.12 | 0.03 |
| Scheduler, its monitor and interrupts | 0.16 | 0.64 | 0.09 |
| Other Go code | 0.37 | 1.59 | 0.39 |

The first five rows come to 6.6, which is about what the stand-alone pipeline takes. This kernel clears each page that a socket sends from, for 0.2 a hop.
The last two rows are the gap, and they are flat: the largest parts are the index (0.2) and the monitor (0.2). They are paid for each block and each message, where the pipeline has one for each MiB.
For a block, the stores make 190 allocations, 12 reads and writes, and 8 thread switches.

Not built:

- Messages of 1 MiB on the link, for about 0.35 by the profile. They change how a real TCP connection is loaded, which the emulator can't show.
- Writes without staging. Frames would have to begin at a page, and [small pages halve a device's rate](cold-streams.md#the-disk).
- Another record layer or the kernel's TLS. Only that lowers the first three rows.

## The most that it carries

With 32 cores, an uncapped link of 1 ms, four stores on tmpfs and 32 streams on four workers, one run:

    GIBIBYTES=16 STREAMS=32 WORKERS=4 bench/carry.sh farsnap --rate 0 --rtt 1ms --stores 4

| | GB/s | Daemons, s/GB | Their cores |
|---|---|---|---|
| Cold | 1.7 | 13.9: source 2.4, stores 9.2, agents 2.3 | 23 |
| Hydrated | 4.1 | 4.4 | 18 |

The emulator and the readers need most of the other cores, so CPU is the likely limit of both. That run wasn't profiled. Stores on tmpfs pay for a fresh page for each that they write, which a disk spares them.
