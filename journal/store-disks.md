# A store with a dozen disks

## The problem

A store had one directory. A machine of twelve disks needed twelve daemons, which used up the 256 stores, and rebuilding an index stopped its store for up to hours.

## The design

Each disk is what a whole store's directory was: segments, labels and an index. `disk.Set` gives them the methods of one.

| Question | Chosen | Not built, and why |
|---|---|---|
| Where is a block looked for? | On each disk whose count for its group, in memory, isn't zero | By the hash alone, every failure or new disk would have to move data. On all disks, a miss costs twelve look-ups |
| How does a call leave a hung disk? | It runs on its own goroutine, and its caller goes on when the disk is found unfit | Timeouts in the file layer would hand Pebble's buffers to reads that may end at any time |
| A new disk, or an empty mount point? | The store remembers where each file system was mounted | A verb to admit a disk is one more step for each replacement |
| Is `capacity` for each disk? | For the store, as before | Its meaning would depend on another key |
| Is a failed disk's block gone? | Not until the disk is replaced or taken out of the config | It may hold the last copy |

A store without `dirs` makes its calls directly, as before. With twelve directories on one device, a cold 4 KB file cost two stores 111 µs of CPU against 86 (one run each).

An index now has a second key for each block, under its group, and digests that change in the same batch. The first plan put the group first in the only key.
That would have scattered a file's blocks, which `estimate`, reuse and reclaiming list by inode. A rebuild adds 262,144 blocks at once, and the rest while the disk serves.

`go test ./internal/store/disk -run '^$' -bench LargeIndex -benchtime 1x -blocks N` measures the index alone, for 1 GiB files. It is loaded as sorted tables, so it is tidier than one that has
aged, and its files were in memory. Times are CPU, from one run each on busy cores. Evictions, a rebuild and the migration weren't measured at this size. The last two cost about a write for each block.

| Blocks | Bytes a block | Opening | Look-up | Write | Listing a block of a group |
|---|---|---|---|---|---|
| 10M | 26 | 10 ms | 11 µs | 10 µs | 0.6 µs |
| 100M | 26 | 14 ms | 12 µs | 10 µs | 0.2 µs |

## What went wrong

- A failed disk couldn't be unmounted. Pebble makes a log file though it is told to write none, and never closes it.
- A lost disk wasn't refilled, because the store answered offers from its cache in memory.
- `lab check` found a replaced disk's damage blamed on the new one.
- Reading the code showed an older loss. Eviction took the rows of a segment that wasn't yet indexed for dead, labelled or not. It needed a read error that had just passed; a rebuild in the background would have made it usual.

## Gaps

Adding or removing a directory takes a restart. Disks of different sizes get equal parts. A disk whose every `stat` hangs can be replaced only once those calls have failed.
The scrub passes over the segments that fell due while the store was down, until their next turn.

## Second reading

- **A config without `dirs` started an empty store.** With that line gone from both stores' configs, `status` and `doctor` saw nothing wrong, and all 30 evacuated files gave `EIO`. A mistyped directory is the same case.
  Disks are ranked by their paths, so both copies of a block usually lie under the same name. Only `node.dir` was checked for blocks left behind; now each directory of the last run is.
- **A disk that came back cost the evacuated share for good**, since the disks that had stood in kept their labels. After two short outages on each store, 63 MB counted as 99. The scrub now drops such twins (`Set.DropTwins`).
- **Giving `dirs` to a store with the same `capacity` evicted at once**, beside an empty disk: 276 of 524 MB crossed the link again. A disk that is over its part now keeps what the others leave unused.
  That alone still lost 84 MB in an upgrade, since moved blocks filled the new disk. So copies count the lent room as taken.
