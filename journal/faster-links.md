# One source process on a faster link

For 100 Gb/s a source would have needed 77 cores for text, its lock capped it near 250,000 files a second, and it read in no order. Figures are from a quiet
32-core virtual machine, three runs in turn, unless they say otherwise. "Before" also has [matching](identical-contents.md) switched off.

## Codecs

A block that waits 2 ms for a core already got S2 in place of zstd. That still held a fast link back. Now one that waits 4 ms goes uncompressed, if the last
period of the window met no queue, and its file is over 64 MiB. A store kept such S2 blocks uncompressed anyway. Smaller files may go to every worker, so they stay as they were.
A switch that turns all compression off while the cores are short was rejected on paper: it would fill a link of 10 Gb/s with less than the mix carries.

`BenchmarkTwoCores` has a source on two cores, six stores and 100 Gb/s:

| | Before, MB/s | After | CPU s/GB before | After | Cores for 100 Gb/s |
|---|---|---|---|---|---|
| Noise | 1,208, 1,240, 1,397 | 1,288, 1,352, 1,364 | 1.2 to 1.4 | 1.3 to 1.4 | 17 |
| Text in a large file | 381, 366, 399 | 1,207, 1,400, 1,405 | 3.3 to 3.7 | 1.4 to 1.6 | 17 |
| Files of 4 KB | 163, 183, 181 | 164, 192, 195 | 10.5 to 11.8 | 9.9 to 11.9 | 125 |

So fingerprints cost new data no rate that shows. The last column is extrapolated from two cores. An environment cost 5.6 s a GB on three shared cores, which gives 70.
Of noise's CPU, the cipher is about 30%, the kernel's sockets 25% and making the synthetic bytes 17%, so little is left to gain at the source.
The stores' and the agent's parts of a cold GB weren't changed, and the daemons' target of 4 s a GB isn't met by this work.

## The lock

`BenchmarkScheduler` has 16 stores take files of 4 KiB, with no disk or network.

| | Thousands of files a second |
|---|---|
| Before, in two sittings | 221, 187, 243; 229, 206, 216 |
| Requests are decoded and readers woken outside the lock, and neighbours share a look-up of their flow | 296, 348, 331 |
| And lanes leave their sends and receipts in a list, for whoever has the lock (40723e89) | 405, 396, 424 |

**The cap has nearly doubled, and is still there.** On three cores a file's time under the lock fell from about 2.9 µs to 1.2, so I expected 800,000. On 32 only three cores are
busy. My guess is cache misses between cores, which wasn't profiled. One fair queue needs one order, so going further would take runs of files as its unit. A real source spends 41 µs on such
a file, so the cap now binds from about 17 cores, and further machines have their own.

The plain burst, with five mounts and matching on, had a p99 of 4.67 to 5.44 s (median 5.04) in five runs, against 4.88 to 5.71 (5.07) before. In an earlier sitting,
without the last row's change and straight after the other benchmarks, it had 6.18, 5.45 and 5.55 s, against 7.97, 5.02 and 5.00.

Looking for noise in eight samples took 4 µs of a small file's 12. It now takes a sample from each 2 KiB at most.

## The disk's order

A store's batch, of up to 1,024 blocks, is sorted by inode number. `warm` always is. Look-ahead comes in the order of need, so it is sorted only while reads take over 30 ms.
There were no spindles to time. Instead, `FIEMAP` gave the places of a conda environment's small files, and a jump of over 1 MiB ahead or 64 KiB back counted as a seek:

| Seeks for 100 files | As asked | In sorted batches |
|---|---|---|
| btrfs, asked for by name; shuffled | 13; 100 | 6; 8 |
| ext4, the same | 19; 100 | 12; 22 |

Several stores' batches interleave, so a real disk will gain less.

## Reads that hang

A hung read kept its part of the link's window for 10 s. It is now set aside after eight times the usual read, and at least a second. A disk that is slow throughout
raises the usual time, and so gets no more reads than before.
