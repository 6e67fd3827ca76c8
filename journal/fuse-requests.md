# What a file costs through a mount

This is the history up to the first release. `lean-mount.md` has the loop that replaced the one below.

A burst opens 20,000 small files one after another on each worker, so the kernel's requests per file, and
the CPU per request, decide how soon a job is ready. All runs here were on a shared 32-core virtual machine
with load averages from 20 to 600. Counts and CPU ratios repeated; rates varied by a factor of two.

The workload: 8,000 files of the synthetic environment (mean 35 KB), cached in the agent, on a fresh mount.
Each is looked for under a wrong name, then opened, read and closed.

## Requests

| Reader | First pass | Second pass |
|---|---|---|
| The files' owner | 3.08: the failed lookup, the lookup, one read | not counted |
| Another user, at first (1,000 files) | 6.3 | 2.0, at 16,900 files/s |
| Another user, now | 4.3 | 0, at 41,500 files/s |

We expected 4 for another user: the kernel asks once for each file's ACL. A trace showed two more, for the
ACL of the mount's root, which the kernel never caches. Tests as root, who owned the root, had hidden it.
Users now get a bind of a directory below the mount's root, so no path passes through that.

Reads of up to 1 MiB gave 3.08 requests a file, 256 KiB 3.15 and 128 KiB 3.26.

Pushing a file's bytes with NOTIFY_STORE while answering for its ACL would save another user one request. It
wasn't built: the notice waits for page locks that a stalled read can hold, and an agent stuck there can't
be killed and replaced.

## Threads

| Loop | Agent CPU a file, on two saturated cores | Files/s |
|---|---|---|
| Blocking reads, and a second reader always waiting, as in go-fuse (3e6c69f) | 159 to 206 µs | 3,400 to 4,300 |
| Blocking reads, and a second reader only when needed | 108 to 136 µs | 5,100 to 6,000 |
| The same through the runtime's poller, with raw system calls (05fdc08, kept) | 84 to 114 µs | 5,600 to 7,500 |

In the first, the runtime's monitor thread took 19% of the agent's time, and zstd 28%.

Where cores are idle the three are alike, and slower: about 2,400 files/s. Each request then wakes two
sleeping virtual cores. With reader and agent on one core, the kept loop does 8,400 to 9,100 files/s. So the
target of 10,000 is missed, and on this machine wake-ups are the reason. Spinning for 100 µs after each reply
gave 3,800 against 2,400 with idle cores, but 4,200 against 4,700 on a busy machine, with 40% more CPU. A
burst is the busy case, so the agent spins only on an idle machine (see "Lingering").

## Where a burst's CPU goes

A file of the burst costs three requests (its reader owns it) and seven context switches. Eight mounts on four cores of the
shared machine, with empty agents and a reader in C, took 190 to 200 µs a file in the agent and 75 in the reader.

| Of the agent's time | Share |
|---|---|
| zstd | 25% |
| Receiving and caching frames | About 25%, of which page faults are 8%: five a file, as the cache grows |
| The device: waiting, reading, replying | 20% |
| Lookups | 5% |
| The collector | 6% |

In `lab burst` with 30 mounts on 18 cores, a fifth of the agents' reported CPU is unmounting and exiting, after the run.

| Tried or weighed | Result |
|---|---|
| Blocking reads | 202 µs against 190 and 204. On overloaded cores, 5.5 switches a file in the agent against 3.8: the runtime's monitor again |
| Raw `ppoll` and `read`, outside the runtime's poller | 186 µs. In the burst the scheduler's share fell from 13% to 6%, and the total didn't move: 254 CPU-seconds against 250 |
| Failed lookups that the kernel answers itself | FUSE can't say that a directory is complete |
| Listing a directory from a helper process, to save the lookups | Not built. About five files of a directory are read, and the helper would cost two round trips and five unused inodes |
| NOTIFY_STORE | Needs the inode, which the kernel makes only after our answer to the lookup, when the read already holds the page locks |

We guessed that the loop was the cost. A round trip is about 25 µs on busy cores, so the three are under a third of a file.

## Lingering

Quiet 32-core machine, three alternating runs of 8808d78, and of the same with neither lingering nor bare listings.

| `bench` row | With neither | With both |
|---|---|---|
| `walk`, entries/s | 49,000 to 52,000 | 56,000 to 69,000 |
| `names`, entries/s | 62,000 to 72,000 | 120,000 to 132,000 |
| `import:look-ahead` | 5.4 to 6.0 s | 5.0 to 5.4 s |
| Import after `warm` | 3.6 to 4.3 s | 3.3 to 4.0 s |
| Serial reads, only the agent warm | 6,100 to 7,700 files/s | 7,000 to 7,400 |
| The same from the stores | 3,900 to 4,200 | 3,400 to 3,800 |
| `lab burst --files 5M --workers 30 --mounts 30 --look-ahead` | 24.2, 18.5 and 18.8 s | 17.9, 22.9 and 22.9 s |

In the two slower bursts with both, the virtual cores waited 140 s for their host, against 4 to 36 s in the other runs. We
couldn't tell cause from effect, so lingering now needs three cores in four idle, where it needed half. The table wasn't
measured again.

Serial reads gained nothing there, though a reader in C went from 1,950 to 3,100 files/s on idle cores of the shared machine.
What is left is waking the reader's core at each reply, which the agent can't avoid. Cold ext4 did 7,200 to 7,800 in those runs.

- Finding a crowded core by the time that `sched_yield` takes failed both ways: interrupts ended the lingering on idle
  cores, and busy ones lost a tenth.
- Lingering outside the runtime's poller is 10% faster still, since the poller's thread isn't woken. That came later: see
  "Idle cores".

## A second look at the burst

On separate machines, two thirds of a burst was the workers' CPU. The rig here was 24 new agents on 12 cores of the shared machine,
with warm stores and a trail already laid. The host's speed changed by half between runs, so two variants always ran at once, with 12
agents each. Two equal halves differed by up to 10%. The prototypes weren't committed.

A file took 235 µs in a calm run, with 3.3 requests: 2.2 lookups and 1.05 reads.

| Part | µs a file |
|---|---|
| The reader, nearly all of it in the kernel | 78 |
| zstd | 38 |
| Reading requests and writing replies, which wakes the reader | 31 |
| Receiving and caching frames, with 11 for page faults | 25 |
| The runtime's scheduler, with its context switches | 17 |
| Lookups; the collector; go-fuse | 8; 5; 4 |

| Tried | The agent's CPU against its partner's |
|---|---|
| `GOGC` at 200 | -11 and -9%, but the heap may be three times the caches |
| 64 MiB of ballast (kept) | -12 and -9%. 9 collections in place of 36 |
| 128 MiB | 4 and 7% more than with 64 |
| No second worker unless a request waits | -8 and -4%. A job with many threads needs them |
| One after four signs of parallel requests in eight (kept) | 0 and +1%, though about 250 workers start in place of 3,000 |
| `GOMAXPROCS=1` | -16 and -12%, and -9% with the ballast. One agent must serve a whole machine, so it is no default |
| `GOMAXPROCS=2` | -9%, and +2% with the ballast |
| Raw `ppoll` for the poller, on separate cores | -1 and +4% |
| Huge pages for the heap, on separate cores | +25 and +8% |

Three more had one run each of `lab burst` with 32 mounts, where `ppoll` alone took 190 CPU-seconds in agents and readers:
`sched_yield` before sleeping 209, a worker bound to its reader's core 205, and `SCHED_BATCH` 204.

The profile had put the collector at 5 µs, so the ballast's gain was a surprise. Each collection also ages the pools of decoders
and buffers and shrinks the stacks, which we take to be the rest. The first `ppoll` loop hung: it had no point at which the
runtime could stop it.

Both kept changes (44d6068, 432f690) against their parent, alternating on 16 cores of a quiet machine, with
`lab burst --files 5M --workers 32 --mounts 32 --look-ahead --seed 7`:

| | Before | After |
|---|---|---|
| Agents' CPU-seconds | 398, 236, 221, 196 and 210 | 221, 209, 186, 186 and 186 |
| Job p99, s | 39.3, 26.4, 25.4, 22.1 and 23.5 | 26.5, 24.5, 22.2, 21.9 and 21.7 |

The first run was the machine's first, and waited for its host. The other four pairs give 5 to 16% less CPU, and 1 to 12% less time.

No request was removed. The kernel takes a file's pages only for an inode that it has, and makes inodes only for a lookup or a
listing. A helper process could list each directory, and the agent then push the trail's files with NOTIFY_STORE. At 23 µs a
request, less the unused inodes, we estimate a gain of a tenth. That wasn't worth an agent that can hang on a page lock.

## Idle cores

5,000 small files from the agent's cache, read by a C program, and `find` with `stat`, on idle cores of the shared machine.

| Loop | Files/s | Entries/s |
|---|---|---|
| No lingering | 3,400 to 3,900 | 58,000 to 65,000 |
| Lingering | 5,900 to 7,000 | 75,000 to 88,000 |
| Lingering, with `ppoll` for the poller | 6,700 to 9,300 | 72,000 to 94,000 |
| `ppoll`, with the worker on its reader's core under `SCHED_IDLE` | 8,600 to 9,200 | 90,000 to 100,000 |
| Later, on a slower host: lingering | 4,900 to 5,700 | 61,000 to 73,000 |
| The same with the poller's copy of the device closed meanwhile (kept) | 5,600 to 6,100 | 59,000 to 67,000 |

`SCHED_IDLE` makes the kernel wake the reader on the same core, and is the only design that met the target: 10,600 files/s in
`bench warm`. But the import took 4.2 s against 2.7, as the worker gets no time while its reader computes, and a job that spins
would starve its own mount. Raw `ppoll` holds one of the runtime's processors while it waits, which stalls an agent that has few.

On the quiet machine the kept loop moved no missed row beyond its range. Against 551bbf0, in three alternating runs, agent-warm
reads were 5,500 to 7,400 files/s against 6,200 to 7,300, and `find` 55,000 to 64,000 entries/s against 53,000 to 59,000. Of
`find`'s 15 µs an entry on the shared machine, 7 are its own and the kernel's, 2 the agent's, 1 the catalog's, and the rest wake-ups.

## The kernel's read-ahead

| Read-ahead | 400 MiB from the agent's cache: random; text | Link bytes for 30 MiB mapped in scattered pieces of 256 KiB; 1 MiB |
|---|---|---|
| 128 KiB (the default, kept) | 0.39 s; 0.80 s | 188 MiB; 88 MiB |
| 512 KiB | 0.29 s; 0.60 s | 406 MiB; 120 MiB |
| 4 MiB | 0.32 s; 0.40 s | not measured |

512 KiB breaks the bound on scattered reads, which is 346 MiB here. A stream of text is held back by
unpacking about one block at a time; the view could unpack the blocks that it reads ahead.

## Walks

A directory costs three requests (its ACL, its entries, its end), and the agent 3 to 4 µs an entry.
`find -ls` reached 35,000 to 64,000 entries/s, with about 11 µs an entry in the kernel. In the same minute as
one of those runs, it did 28,000 on cold ext4 and 131,000 on warm. Eight walkers did 10.3 million entries in 69 s. The agent
peaked at 560 MiB with the default collector and at 440 MiB with a target of 50%.

With 10M inodes of other work in the kernel, `du` spent 87% of its time in `getdents`. Half of it went to making inodes:
24% in the hash chains, 11% waiting for the kernel's one inode lock and 11% zeroing new pages. Dentries took 19% and the
requests 11%. In the burst of 30 mounts, up to a fifth of the readers' time was that lock. A `stat` needs the inode, so the
target of 117,000 entries/s for `find -ls` is missed in the kernel.

A job that wants only names needs no inodes, so it gets bare listings: `find` over 1M files fell from 35 s to 16 s on the
shared machine. The kernel's own READDIRPLUS_AUTO wasn't used: it sends attributes only with a directory's first reply, and
`du` reads a whole directory before its first `stat`. The price is `du` after `find`, which must list again: 43 s there, like a
cold one, against 4 s.

One `bench walk:10M` on the shared machine left the agent's peak at 381 MiB.

## Holes

`SEEK_HOLE` shows none, because nothing at the destination knows them: entries have no extent lists, and a block is found to
be zeros only when the source reads it. The agent could fetch blocks until it met data, but the source would still read every
hole, and one `lseek` in a dense part would pull it all. The real fix is an extent query in each driver and on the link,
which wouldn't work during an outage or after evacuation. Saying "all data" is allowed and never wrong.
