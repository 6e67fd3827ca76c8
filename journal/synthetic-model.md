# A namespace with a history, and no state

## The problem

The source and every checking process need the same 50M to 800M files, at any of thousands of
snapshots, at once and in little memory. A log of changes won't do: the benchmark's one diff is
3 million entries, and each client process would have to replay it before checking a name.

## The design

A snapshot is one number, the count of events so far, and its UUID carries that number. Events visit
cells (two files, three inode numbers, three names) and directories in one shuffled order, round after
round. Each visit moves the cell one step along a fixed cycle of 15 changes. So a cell's state is a table
look-up, and the changes between any two snapshots are a range of the shuffle. Directory sizes come
from one repeated table of 16,384, so nothing is kept for a directory either. Only this design was built.

On 8 cores of a shared 32-core machine, single runs of the package's benchmarks:

| | |
|---|---|
| Laying out 800M files | 11 ms, 4.6 MB allocated |
| Scan of 50M files | 24.7M files/s |
| 3M changes | 0.31 s |
| Checking incompressible bytes; text, one core, data in cache | 5.2 GB/s; 49 GB/s |

The price is realism of two kinds. There are no hot files, since a cell changes once a round; chains
of changes to one file need a small namespace or large diffs. And a directory's mtime doesn't follow its
entries, which would take a look at all of them.

I assumed that the number of files changed by an event was constant. It holds in the first round only,
where cells start from chosen steps: after 11 rounds a diff asked to be 20,000 files was 12% off.

Inode numbers are shuffled within windows of 4,096, and the windows over the tree. In order, they would
flatter the wire format. Wholly random, they would be harder than a file system that hands them out in
sequence. I didn't measure either extreme.

## Text that costs what real files cost

A run of one phrase padded with noise could give 2.8 to 1 and decompress far faster than real files.
Text is a window on a corpus of words, numbers and near repeats, whose mix I tuned against a real
Python environment (25,378 files, 928 MB), both in 256 KiB blocks with the Go zstd's fastest level.
The machine was busy, so the speeds are good to perhaps 20%.

| | Ratio | Compress, MB/s | Decompress, MB/s |
|---|---|---|---|
| The real environment | 2.83 | 105 | 967 |
| 45% repeats, 15% numbers | 3.14 | 113 | 1,056 |
| 39%, 15% | 3.00 | 92 | 1,005 |
| 36%, 22% | 2.90 | 100 | 840 |
| 34%, 25% (kept) | 2.84 | 85 | 1,031 |

All text shares the one corpus. If farsnap ever compresses across files, this must change first.
