# What a file costs through a mount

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
burst is the busy case, so there is no spinning.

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
