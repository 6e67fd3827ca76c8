# A cache on the worker's disks

## The problem

Each epoch crossed the LAN again, at 1.1 GB/s and 5.9 CPU-s/GB, while JuiceFS read its worker's disk. [One read path](one-read-path.md) chose a checked cache behind `READ`.
[Loops](loops.md) has its eviction, and [pooled-disks](pooled-disks.md) the pool.

## Choices

Only the chosen options were built, unless one has a measurement.

| Question | Chosen | Rejected |
|---|---|---|
| Where the sums lie | At the end of each 4 KiB page, so a read of 4 KiB moves 8 | One for each 32 KiB moves 36, or takes two reads |
| What is written first | The frame as it came. It is written again unpacked when the disk first gives it | Unpacking at once costs a starting worker up to 1.1 CPU-s. Waiting for idle cores loses the program, which streams push out of memory |
| A disk that hangs | Each read has its own buffer, [another process](#the-porter) makes it, and one watcher lets all readers go | Reading straight into the reply saves a copy, 11% of the agent, but can't be abandoned |
| The index | Go maps with 12 bytes an entry. 40M blocks took 22 bytes each and 12 s to list, on busy cores; 4M and 16M took 28 | A mapped file would stop the whole process on a page fault of a hung disk |
| The source's identity | The CA's key, with the block's id | The control state's origin changes at a wipe and survives a restore, which is the wrong way round |

A restored source that uses a number again gives it another UUID, and the id has 64 bits of that. The stores rest on the same fact.

## What went wrong

- **Dropping writes whenever the queue was full** left 58% of the second epoch to the stores, on four busy cores. JuiceFS left 23 to 54% in all runs. Letting reads wait for a fast disk
  gave 19%, and fills that only copy from the stores 0. A disk under 250 MB/s still gets no wait: tmpfs on a new virtual machine left 12 to 65% in all runs but one.
- **Evicting until the file system showed free space** would have emptied the cache on btrfs, which frees it up to 30 s later. The room now falls only as far as is certain.
- **Huge pages for the buffers** gave 935 to 1,058 MB/s against 688 to 1,148, which is noise. They are in the commit "Try huge pages for reads from a worker's disk".

## Results

`bench epoch`, beside JuiceFS 1.4.1 with a local Redis, on eight cores of a 32-core EPYC virtual machine. Its host was quiet only for the first of three pairs of runs.
The third pair is in brackets. In the second, farsnap's cores waited 445 s for the host, and it was five to nine times slower. No byte was wrong.

| | Target | farsnap, tmpfs | JuiceFS, tmpfs | farsnap, disk | JuiceFS, disk | ext4, disk |
|---|---|---|---|---|---|---|
| Eight streams, GB/s | 5.3 | 4.0 (3.6) | 3.7 (3.3)\* | 2.6 (2.0) | 3.0 (2.9)\* | 4.5 (4.0) |
| Their CPU-s/GB | 1.4 | 1.76 (1.93) | 1.85 (2.0) | 1.70 (2.2) | 2.1 (2.2) | 0.18 |
| One stream, GB/s | 2.9 | 1.66 (1.14) | 1.44 (0.88)\* | 1.58 (1.12) | 1.17 (0.48) | 3.7 (2.9) |
| One mapping, GB/s | 2.9 | 1.63 (0.98) | 1.36 (0.66) | 1.46 (1.13) | 1.25 (0.73) | 3.5 (2.9) |
| Random reads of 4 KiB a second | 10,000 | 12,600 (16,100) | 5,300 (2,100) | 4,300 (3,200) | 2,800 (1,400) | 10,900 (8,400) |
| Shuffled files a second, new mount | 25,000 | 8,800 (8,500) | 5,900 (4,100) | 8,100 (4,700) | 5,000 (3,100) | |
| The same, with names cached | 25,000 | 32,400 (23,300) | 17,400 (14,100) | 15,600 (10,700) | 11,200 (5,500) | 21,100 (14,600) |

\* JuiceFS still took 7 to 43% of these from its objects, which lay in memory.

Two changes came after that table:

- Lookups in a long directory became cheaper. On four Xeon cores, a new mount's shuffled files went from 8,900 to about 22,000 a second, though under less load.
- A runner now leads a lone stream. On those four cores that gave 2.55 to 2.64 GB/s against 2.43 to 2.50, at 0.9 CPU-s/GB against 1.0. On eight cores of an overloaded host, where
  each wake-up is dear, it gave 0.64, 0.74 and 1.66 against 0.28, 0.27 and 0.24. There is no quiet figure.

**Roofline.** On the Xeon cores eight streams cost 1.1 to 1.25 CPU-s/GB, of which the agent has about 0.65: a third each to read the disk and to fill the kernel's pages, a seventh
for its own copy, and a twentieth for the sums. The reader has the rest. So only a fifth could go without passthrough.

**The burst.** Five mounts on 1M files and four busy cores took 4.8 and 5.0 s with the cache, and 4.9 and 5.2 s without. Their agents used 4.7 to 5.2 CPU-s against 4.0 to 4.4, and 125 MB more each.
A larger comparison was lost to the overloaded host.

## The porter

The agent makes no call on a cache's disk, so that [it can always end](bugs/hung-cache-keeps-the-next-agent-out.md). The buffers lie in memory that it shares with a child. A read is 16 bytes in a pipe, and its answer is a word
in that memory, with a futex only if somebody waits. So read-ahead needs no goroutine, and each reader checks its pages just before it copies them. A buffer is used again only once its read has ended, or the porter has been reaped.

At first the disk's pace was timed in the agent. On busy cores the two waits for a core made tmpfs pass for a slow disk, and 21% of the second epoch came from the stores. The porter now times its own call.

`bench epoch` on tmpfs and four cores of a busy machine. These are single runs, not alternated on a quiet one, and the last has other changes too. CPU now counts the agent's children, which left the runner out before.

| | Before | With the porter | Half an hour later |
|---|---|---|---|
| Eight streams, GB/s | 2.31 | 2.21 | 2.63 |
| Their CPU-s/GB | 1.56 | 1.62 | 1.35 |
| One stream, GB/s | 1.95 | 1.78 | 2.01 |
| Random reads a second | 25,900 | 21,400 | 23,000 |

**The missed targets.** In a profile of eight streams, the agent's own copy is 3% of the busy samples and its sums 4%. The porter is 10%, and the reader 29%. The agent's other large items are the kernel's locks, pinning and copy for
each 4 KiB page of a reply. So lending a buffer to the reply would gain about 3%, and wasn't built. 5.3 GB/s needs [no page cache](failed-reads.md), or large folios in FUSE.
On the machine's shared disk, eight streams gave 62% of ext4, one stream 69%, shuffled files 72 to 85% and random reads 40%. Those take 95 µs against 38, and a read from tmpfs alone takes 43, so 90% of a disk this quick is out of reach.
Random reads from the stores made 4,150 a second, at 350 µs of CPU each over all processes. Go's scheduler is about a seventh of that, and no other part stood out.

## What is left

- A real disk gives 40 to 75% of what ext4 does, against a target of 90. Direct reads of this virtual disk reach only 80% of buffered ones, by `fio`. A small read also pays for
  the change of goroutine, which Linux's AIO could spare.
- If `verify` finds that a store had wrong bytes, the operator must erase the workers' caches. A number in the site's state, in every key, could do that.
- A hung disk was tested by delaying the agent's system calls, and not with a real device.

## Second reading

Somebody who wrote none of this tried it on real processes.

| Found | Change |
|---|---|
| A page of a block's frame passed for the same page of its plain contents, so a misdirected write gave wrong bytes | The form is in each sum |
| A disk that was mounted late, or a renamed folder, left contents where no erasing reached them | A running agent empties the folder that it leaves |
| Erasing reported success for a disk that wasn't mounted | A missing folder is an error |
| A pipe with the folder's name hung the erasing, since `os.OpenRoot` opens anything | The path ends in a slash |
| A directory's owner could give a folder of root's that name, and so have its `*.pages` and `cache.json` deleted | Only the cache's own names are deleted, and a foreign folder is refused |
| With a frozen disk, no agent can follow one that ends | [The porter](bugs/hung-cache-keeps-the-next-agent-out.md) |

No byte was wrong after a restore or a rebuild of both sites gave snapshot numbers again, on btrfs or from a `directory` source. Nor was any in 58 GB that four workers read, three of them pooled,
while readers, agents and stores were killed or paused, and caches damaged, erased or overwritten with each other's.
