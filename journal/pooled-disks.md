# Pooling a job's disks

## The problem

Training deals its files out anew each epoch, so one of five workers has seen only a fifth of its next share. Together their disks may hold the whole slice.

## Options

Only the last was built, so the others' figures are arithmetic.

| Option | Stores send, in the first epoch | Verdict |
|---|---|---|
| The first reader keeps a block, and workers swap summaries of what they have | 1 times | Nothing moves twice, but each worker's memory grows with all the others' disks |
| The home fetches for the reader, as in groupcache | 1 | Every cold read waits for the link inside another worker, which needs heartbeats, classes, accounts and outcomes passed along |
| The reader fetches, and the home fetches again for itself | 1.8 to 2 | Needs no change to a store's `Read`, but doubles the stores' work just as the next burst starts |
| **The reader asks the home, fetches what that lacks, and passes it on** | 1 | Chosen. A home answers at once or is left alone, and the link's shares don't change |

A home's answer says which of the missing blocks it has room for. So once the pool is full, no store signs and no worker sends in vain.

## Details that took thought

- **What is signed.** A signature of plain contents would have the store and the home unpack each block, at 1.6 CPU-s/GB each. So it covers the frame. Plain contents give
  the same frame again, and a compressed frame stays compressed at its home.
- **Local copies.** A worker keeps what it reads from others, or a fixed shard would come over the network for ever. Those copies would crowd out the only ones, so
  they go in segments of their own, which leave first.
- **When it starts.** A burst's fronts would send each shared file through the pool, with a signature, at the worst moment. Nothing tells a program's files from a job's data,
  so the pool begins 30 s into a view.
- **The list of members** is a hint in the home node's memory. Each worker keeps a member for a minute after it was last listed, so neither restart moves a block.

## Results

On four busy cores, so only the bytes count. No answer was wrong.

`lab burst --variant epochs --files 1M --mounts 5 --epoch-size 1.5GB --disk-cache 900MB --pool-after 1s --cache 128MiB`, where each disk also holds the program:

| Epoch | Own disks | Pool | Site |
|---|---|---|---|
| 1 | 38 MB | 124 MB | 106% |
| 2 | 639 MB | 690 MB | 1.5% |
| 3 | 709 MB | 719 MB | 0.1% |

`bench loader`: PyTorch's `DataLoader` with a `DistributedSampler`, on four workers with 32 MiB of memory and 400 MB of disk each, for 800 MB. Pages are dropped after each epoch.
The figures are bytes from the site over bytes read, in epochs one to three.

| | Pooled disks | No disks |
|---|---|---|
| Files of 100 KB | 1.04, 0.020, 0.006 | 1.08, 0.99, 1.00 |
| Tar shards | 1.01, 0.019, 0.027 | 1.01, 1.01, 1.01 |
| Parquet | 1.00, 0.005, 0.005 | 1.00, 1.00, 1.00 |
| LMDB | 1.16, 0.002, 0.000 | 4.62, 4.51, 4.63 |

## What it costs, and what is left

- The first epoch's blocks are signed, sent on, checked and written twice. With everything on four cores that took 2.0 to 4.0 s, against 1.3 to 3.8 s.
- A worker that finishes early closes its view, and its share then comes from the stores.
- A file that is popular enough for a feed comes by that, and not from the pool.
- No run had a real network. With a thousand workers, most calls would need a new connection, since idle ones close after 5 s.

## A program that starts once the pool has begun

That took three times as long. `lab burst` with five mounts, 1M files, look-ahead and a round trip of 2 ms, on four cores of a busy machine, with two seeds:

| | p99, s | Agents' CPU-s |
|---|---|---|
| The pool hasn't begun | 4.5, 4.6 | 5.1, 4.8 |
| It has (`--pool-after 10ms`) | 8.6, 18.0 | 17.1, 25.4 |
| A block from the pool no longer makes a view do without its list | 7.3, 12.9 | 10.2, 15.3 |
| **Look-ahead bypasses the pool** | 4.5, 4.5 | 6.0, 5.9 |
| Both | 7.5, 5.1 | 8.4, 6.1 |

The guess had been the signatures. Those were a few percent of a profile, whose top was copies and TLS: each block of a whole environment went to its home and on to the others.
Fills of hydrated files still use the pool, since they may be a job's data. Without look-ahead the start took 32.9 s against 28.7 s, and 30.4 s if those bypassed it too.

## Many workers

`bench pool:N` deals 8,000 files of 100 KB out anew in each epoch, and checks every page. The disks together hold twice that. The figures are bytes from the site over bytes read.

| Workers on the pin | Epochs 1 to 4 | The same, if all fills bypass the pool, as for a job with look-ahead |
|---|---|---|
| 4 | 1.06, 0.25, 0.064, 0.016 | 1.06, 0.26, 0.066, 0.018 |
| 32 | 1.32, 0.064, 0.003, 0.000 | 1.39, 0.083, 0.002, 0.000 |

The four begin to read before their pool does.
