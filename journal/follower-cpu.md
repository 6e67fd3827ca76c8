# A follower's CPU

## The problem

The full storm waits for the workers' cores for 26 s, so a tenth less for a follower is 2.5 s. `lean-mount.md` had profiled a warm agent alone.
This is `perf` on two whole worker machines during a burst, each with eight mounts on four cores, as shares of their busy time.

| Part | % |
|---|---|
| The readers, nearly all in the kernel | 24 |
| The machines' network tunnels | 20 |
| The agents' two FUSE calls for each request | 10 |
| Unpacking: LZ4; zstd, in packs that a busy store didn't seal anew | 3.4; 4.8 |
| TLS and sockets, in and out | 6.3 |
| Go's scheduler; its monitor in the agents; in the readers | 4.3; 1.4; 1.3 |
| Finding an entry and its blocks, mostly cache misses in maps | 4 |
| SHA-256 of packs; page faults as packs arrive | 2.8; 2.8 |
| Unmounting, after the run | 4 |

Waking a thread on another core is a fifth of all, spread over those rows. Nothing of ours is over 5%.

## The roofline

For 20,000 files the kernel needs 1.6 s with a server in C that does nothing (`lean-mount.md`). Unpacking 700 MB of LZ4 takes 0.3 s. Receiving,
checking, keeping and passing on 300 MB takes 0.9 s, and the reader's own checks 0.3 s. That is 3.1 s on a quiet host.

## What was tried

"The rig" is eight mounts on four cores of a busy machine, with the site on other cores and no streams. Its figures are ms for a follower, from
profiles. The host's speed changed by a fifth between runs, so only large changes in a part count. 869bd21 and 26c9605 have the switches.

| Change | Before | After | |
|---|---|---|---|
| A waiting worker gives up its processor, the monitor sleeps 5 ms, and the worker no longer yields | Scheduler and monitor 516, 517 | 286, 206 | **Kept** |
| BLAKE3 for packs | 218 to 242 | 94 to 124 | **Kept** |
| Reading the table of mounts at most four times a second | 108 to 251, beside other programs' mounts | 35 to 70, at twice a second | **Kept** |
| `MADV_POPULATE_WRITE` for a pack's memory | Faults 351, 279 | 441, 241, 438, 320 | No gain: the cost is the page, not the trap |
| Huge pages for packs | 233 | 1,084 | The host must supply each one anew |
| While it has a turn, the worker is bound to its reader's core | FUSE calls 626, 507 | 617, and 111 to find the core | No gain |
| `SCHED_BATCH` then | The same | 604 | No gain |

On 136 mounts on separate machines, one run each, an agent and its reader took 5.46 and 5.84 s with the kept changes. With binding they took 5.60, and with `SCHED_BATCH` and
huge pages 5.62. On a quiet machine with 60 mounts, the first and third rows and populating together took 5.8 and 5.6 s to 5.4 and 5.3.

**The scheduler.** The worker had yielded every 5 ms, so that the monitor wouldn't take its processor. But a worker that takes a turn is locked to its thread, and each yield
then woke two others. On full cores the monitor took the processor anyway, and went back to polling every 20 µs. Now the worker holds none while it waits, by the runtime's
`entersyscallblock`, and the monitor's thread has 5 ms of timer slack. Each needs the other. Slack alone would leave processors stuck in `read` for 10 ms, and without it each request
wakes the monitor. A thread that the monitor starts inherits the slack, which we nearly missed, so a sweep takes it back.

The lab's reader has the slack too, under any program that it measures. Its monitor is no part of the job.

**The hash.** On one core, SHA-256 with the processor's instructions does 1.5 GB/s, `zeebo/blake3` 4.2 and `lukechampine.com/blake3` 5.8 to 6.5. The difference between
the last two is 0.3% of a machine, and the first has code for Arm too.

**The codec** is level. By the profile, LZ4 for the remaining packs would save 2.7% in unpacking and cost about 2% in bytes.

## Not built

A helper process could list a hidden directory of the list's next files, which makes their inodes in one request. The agent could then push their pages, and save
1.2 of a file's 3.2 requests: about 7% of a follower by our estimate, and more on idle cores. It must first check each stub against the view's snapshot, and a push can hang on a page lock (`lean-mount.md`).
