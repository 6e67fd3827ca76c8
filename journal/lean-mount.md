# A lean mount

In the full storm a mount cost 13.4 CPU-seconds with its reader, on cores that were full. The aim was half of that, and on idle
cores 10,000 files/s from a warm agent. `fuse-requests.md` has the earlier work; this replaces its loop and its lingering.

`go test ./internal/worker/agent -run '^$' -bench BurstSteps` makes the burst's calls on new mounts of warm agents: for each of
20,000 files a failed lookup, an open, reads and a close. "Crowded" is eight mounts on four cores. "Quiet" below is a 32-core virtual
machine that ran nothing else. Its host still had other tenants, and repeated runs differ by up to a third.

## The floor

A throwaway server in C made up its answers and decoded nothing, for a reader in C with the same calls and sizes. With eight pairs
on four cores of a busy machine, a file took 42 to 60 µs in the reader and 21 to 32 in the server: about 80 µs, for 3.2 requests and
6.4 context switches.

On the quiet machine, one run each (three of the first), in µs a file:

| The server | Reader; server |
|---|---|
| Blocks in `read` | 45 to 48; 26 to 28 |
| Waits in `epoll` | 56; 38 |
| Yields once before it sleeps | 48; 31 |
| `SCHED_BATCH`; `SCHED_IDLE`; `SCHED_FIFO`; nice -15 | 40 to 45; 25 to 30 |
| Bound to one core with its reader | 42; 25 |
| Drops each file's pages after its last read, so that the next file reuses them | 51; 41 |

So a plain blocking read is as cheap as any. Dropping pages wasn't measured on fresh memory, where it might win; it would make
every second process on a worker read the files again.

The first run on fresh memory took 114 µs in the reader. A file's 35 KB are nine new pages of cache, which the host must supply and the
kernel must zero. On the storm's machines that was the largest cost of all, at 36% of the workers' CPU.

## Requests that can't be removed

| Request | Why it stays |
|---|---|
| The failed lookup | FUSE can't say that a directory is complete. The kernel does remember each absence |
| The lookup | Only a listing by the job makes the inode beforehand, and then there is no lookup |
| The read | `NOTIFY_STORE` needs the inode, which the kernel makes after our reply. From a second process it saved no CPU in the design study |
| The ACL, once a file, unless the reader owns it | The kernel skips it only where the group has no rights, or the whole mount has no ACLs |

Opens, flushes, releases and `getattr` were gone already, and a test now holds a file to three requests.

## The loop

The old loop read the device through the runtime's poller, and passed each request to go-fuse, which allocates a request and a channel.
Now a worker blocks in `read`, and a `switch` over a dozen operations answers into its buffer. We keep only go-fuse's message types.
A cached read allocates nothing, and a call that waits no longer starts a goroutine to watch for signals.

Blocking reads had been tried, and lost to the runtime's monitor thread. The reason is in `retake`: a goroutine that only makes system
calls never passes through the scheduler, so every 10 ms the monitor takes its processor, and then polls every 20 µs for fifty rounds.
A `Gosched` every 5 ms prevents that, and the monitor fell to 0.5% of the agent. It also let the second copy of the device, and the trick
that hid the first from the poller, be deleted.

Quiet machine, three alternating runs of c34617b and 7c6aa6d. The old loop lingered on idle cores. CPU is µs for each file or name.

| | Old: agent; reader | New: agent; reader | Old, each second | New |
|---|---|---|---|---|
| Files, idle | 283 to 466; 115 to 139 | 156 to 188; 88 to 110 | 2,400 to 3,500 | 3,900 to 4,900 |
| Files, crowded | 169 to 295; 76 to 104 | 153 to 169; 74 to 83 | 9,700 to 15,900 | 15,600 to 17,300 |
| Files, idle, eight threads | 237 to 282; 153 to 160 | 287 to 386; 198 to 280 | 11,600 to 12,100 | 11,000 to 15,400 |
| Names, idle | 4.0 to 4.8; 2.6 to 3.5 | 0.7 to 1.0; 1.6 to 2.3 | 173,000 to 193,000 | 343,000 to 472,000 |
| Names, crowded | 1.6 to 1.7; 2.5 to 2.7 | 1.2 to 1.8; 2.2 to 3.1 | 766,000 to 866,000 | 735,000 to 1,118,000 |
| `find` with `stat`, idle | 6.7 to 10; 8.0 to 8.9 | 2.4 to 2.7; 7.6 to 8.6 | 79,000 to 86,000 | 84,000 to 95,000 |

By the medians, agent and reader together take 34% less on idle cores and 25% less on crowded ones, where the ranges touch. That is short
of half. Eight threads are faster, and pay a sixth more CPU, probably since the kernel wakes blocked workers in rotation.

What is left of a warm agent's time, by a profile on a busy machine without the unmounts: zstd 35%, the two system calls 23%, fetching the
list's packs although their frames were cached 20 to 25%, the scheduler 6%, lookups 4%. Only the second and the last are the mount's. We had
guessed that the loop was the cost on crowded cores too, and it wasn't.

The collector needed no change. A follower in a burst collects four times, for under 10 ms each, and its heap is nearly all cache.

## Idle cores

There the time is wake-ups: reader and worker each get a core, which halts between requests. The C pair on the quiet machine took 6.2 to
6.5 s for the 20,000 files when the server blocked, 2.5 s when it spun, and 1.4 s with both bound to one core. No scheduling policy
helped. We built both winners, and kept neither.

| Quiet machine | Neither | Lingering (7c6aa6d, `X_LINGER=spin`) | Colocation (14dc6d5) |
|---|---|---|---|
| Files/s, one mount | 3,400 to 5,100 | 3,600 to 4,000 | 4,400 to 4,500; 2,700 under a profiler |
| `find` with `stat`, entries/s | 82,000 to 95,000 | 95,000 to 109,000 | 100,000 to 119,000 |
| A burst of 5 mounts, five runs: p99 | 7.4 to 8.1 s | 8.3 to 9.9 s | 7.8 s, and 14.1 s in the machine's first burst |
| There, CPU of an agent and its reader | 5.5 to 6.0 s | 6.4 to 8.1 s | 5.9 s; 11.9 s |

**Lingering** polled the device for 200 µs after each reply, while three cores in four were idle. We expected the C server's gain. We don't
know why it didn't come: the agent's answers take longer, the burst's reader is a Go program, and this kernel packs light loads onto few
cores, which spinning may defeat. The first release gained about 0.5 s of a real import from lingering, and that wasn't measured again.

**Colocation** bound the worker to its reader's core under `SCHED_IDLE`, so that the kernel would wake the reader there. A watchdog followed
the reader every 2 ms, and undid it all when requests paused or the machine got busy, which answers the starvation that sank this idea
before. But the reader changed cores 690 times a second, twice as often as without, and the watchdog cost 7% of the agent. Only binding the
reader too would hold it, and a job's affinity isn't ours to change.

So `find` meets its target of 70,000 entries/s, and serial reads miss theirs. Even sharing a core of a busy machine with its reader, a view that took 20 µs for files of 14 KB
gave 10,500 files/s at best. The design study's ways past that are io_uring, which hung after a restart of the daemon and needs a module
parameter, and a process that pushes pages ahead of the reader, which can't be killed behind a stalled read. Neither was built here.
