# Parts of blocks, and what a streamed byte costs

## The problem

A random read of 4 KB from the stores moved 47 times its bytes, at 830 reads a second. The targets were 4 times and 5,000. A hydrated GB took 5.9 CPU-seconds in all and a cold one 8.2, against targets of 2.5 and 4.
**Only the bytes meet their target.**

## The figures

2.4 GB that don't compress, three stores with one copy, and one mount, all on four cores of a shared machine. Three runs in turn; the host was faster in the last.

| | c593eaaa | Now |
|---|---|---|
| Random reads a second, one process | 1,106; 1,127; 1,524 | 2,381; 2,507; 4,080 |
| Bytes received over bytes read | 48 to 51 | 1.2 |
| A hydrated GB in eight streams: reader, agent and stores, CPU-s | 3.05; 3.11; 2.33 | 2.51; 2.76; 2.29 |
| A cold GB: source, stores and agent | 7.1; 6.3; 5.8 | 5.0; 5.8; 4.8 |

Two later changes didn't move the rate by more than the noise. A mount's worker that has waited now stays, where each such read started another: 15% less of the agent's CPU for a random read.
A direct call goes out in one packet, not three: 5% less at each end.

## Parts

A store checks the whole frame, and seals the part with its block's id and its offset. The worker keeps no part. A cold block comes whole, and so does a compressed one while half of a store's cores are unpacking.

| When to ask for a part | Verdict |
|---|---|
| For every small read | A header or a footer would cost a call for each field |
| If the file is larger than the cache | Eight shards that each fit don't fit together |
| Until a block's second miss | By arithmetic 13 times the bytes, for 4,000 reads of 1.6 GB |
| **After eight small misses in new blocks, and for a block's first three** | Three parts cost about one block's time |

**The roofline** is two round trips between halted cores, and the store's 50 µs to read and check 256 KiB, since a stored frame has one checksum. At best a read took 220 µs. Most of the rest is waking threads.

## Streams

| CPU-s for a hydrated GB, one run each | Store | Agent |
|---|---|---|
| Before | 1.11 to 1.26 | 1.05 to 1.13 |
| The agent reuses the buffers of evicted frames | | 1.06 to 1.14 |
| It also drops what a stream has read of a file over half its cache; the store reads into a pooled buffer, past its hot cache | 0.91 to 0.97 | 0.96 to 1.00 |

Reuse alone gained nothing. The collector already reused that memory without clearing it, and the cost was that 900 MB of it are never in a core's cache.
A buffer has a count of users, which rises only under the cache's lock and for a frame in its index.

**The roofline** on these cores is 1.6 s: the reader 0.48, the copy into its pages 0.22, the cipher at both ends 0.39, TCP 0.36 and the store's read 0.19. The target is 0.42 of the control, or 1.2 s here,
so TLS over TCP can't meet it. What is left above the floor is mostly four copies. Replying to the kernel straight from the cache would save the largest, about 0.15 s, and is untried.
