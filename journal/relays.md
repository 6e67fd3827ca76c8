# Making a follower's calls independent of the stores

In [the full storm](trails.md#the-full-storm) nothing was full and everything was slow. A batch of 78 hints was a call to
most of 62 stores, for each of 1,499 followers. The three full storms that we could afford were spent, so all below
was measured at 400 mounts or fewer, and **none of it has run at 1,500**.

## Options

| Option | Why not, or what it gave |
|---|---|
| Batches that grow with the number of stores | 62 stores would need batches of thousands of files, seconds behind the leader. Not built |
| Neighbours by default | Root on one worker could feed wrong bytes to 15 others, and it costs the workers CPU. Made safe, and left as an option |
| Each worker asks four stores, which fetch from the owners for it | Kept. Every store then reads the shared set once more, which is 4% at 24 workers a store |

The relay is the neighbour's keeper, moved into a package that both use. It holds a frame for only 10 s, since owners decide
what is shared, and so worth keeping, by the jobs that ask them. Large popular files don't go through stores' relays: with
three readers a store that would add a third to the traffic, by our estimate, and their stripes already spread.

The first guess was that each large library fell on one store. It doesn't: such files are placed block by block.

## The start was the bigger loss

On one machine (150 library clients, 24 stores, 18 cores, others busy) relays alone took p99 from 34.4 s to 28.9, and to 33.5 in a second
run that logged every wait. That log showed nine seconds in which the leader advanced 1,400 files, while followers made 24,000
calls of their own and began 900 gathers. Look-ahead took 6.7 s beside that noise, and 2.6 s with ten workers. Two faults caused it:

- The leader reported every 20 ms at first, whatever the crowd, and followers waited only 150 ms for it. The gap now grows by 2 ms for each
  view that has called lately, up to 500 ms, and patience with it. Followers were then under way after 3 s (8 stores; p99 26.5 s).
- A follower that used up its hints and read one file alone counted the trail as wrong, and stayed away for 16 files. So in the cold
  phase few were waiting, the leader's waits counted for little, and look-ahead of the whole set began after 1.1 to 1.5 s. It now begins after 0.7 s.

## On one quiet machine

With 300 library clients and three stores on 32 cores, the change made no difference that three runs can show. `lab burst --files 50M --workers 300 --look-ahead`
gave a p99 of 67.8, 34.3 and 36.6 s at 551bbf0, before relays, and 39.6, 32.9 and 34.0 s at 2d6be9a, in turn. The first round was disturbed:
the virtual cores waited 193 s for the host's during the 67.8 s run, and 1 s during each of that commit's other two. In the last two rounds the clients
took 713 and 779 CPU-seconds before, and 712 and 725 after. They are short of CPU either way, and a batch had only three stores to call.

## On separate machines

110 mounts on seven machines, five two-core stores, 512 MiB caches, in builds that log each wait. One run each.

| | Job p50 | p99 | The leader's waits for large files |
|---|---|---|---|
| Relays, without gathering large files | 28.4 s | 29.5 s | 197, 13.1 s |
| Relays, and the leader gathers them | 26.2 s; 25.5 s | 28.9 s; 27.2 s | 114, 6.9 s |
| Neighbours that are simply believed; the workers started about 2 s late | 31.7 s | 35.6 s | |
| Neighbours that a store vouches for | 24.4 s | 30.6 s | 65, 0.7 s |

Three earlier runs with three store processes on each machine are void: the script stopped the daemons at 36 s, before the last jobs were ready.

At 400 mounts on 16 stores, a cache of 512 MiB gave 36.3 s, as the leader has no room for the large files and their unread neighbours. The default
of 1 GiB gave 32.2 s, and the runs in the manual use it. It made no difference to the code before relays (45.8 s; 44.9 and 46.7 s). One more run of that code, 55.1 s, is void:
its workers started 11 s late.

## What limits it now

From the machines' counters at 400 mounts:

| Seconds | Limit |
|---|---|
| 0 to 4 | Look-ahead: the source's eight cores are full |
| 4 to 27 | The stores are 80 to 100% busy and send 4.6 GB/s in all, the faster ones twice what the slower do. A third of their CPU is the machines' tunnels. The workers are 60 to 90% busy |
| 27 to 32 | 1.7 GB of first reads cross at 350 MB/s, which is near [what that network gives](link-limits.md) |

The phases don't overlap, because followers keep up with the leader and all finish together. With neighbours the stores were
half idle, the leader ran ahead, and first reads took 0.7 s at the median in place of 5. But the workers were then 95% busy, and the
slowest machine set p99 at 34.9 s. So relays stay the default at this ratio of workers to stores.

To try next: stores that serve whole jobs in turn once they are full, so that early jobs use the link while the others still read
shared files. That needs a leader that is well ahead, which it isn't when 15 followers share its cores.

## Believing a neighbour

A signature by the source would change the frame on disk, and by the usual figures for Ed25519 cost a worker a second for 20,000 blocks. Instead a reader first asks
a store's relay for the frames' SHA-256, in one call, and drops any frame from a neighbour that doesn't match. If a block was fetched twice and compressed
differently, the digests differ and the reader simply goes to the stores. Workers' CPU with and without this check was 111 and 107 s a machine, one run each.

The first version treated the call for digests like any relay's, and left a store that seemed slow. On two stores capped at 16 MB/s, readers then had no
digests, asked those stores for the frames, and made them slower still. It showed only when the fan-out benchmark was run again for the manual.

| Neighbours, seconds | Believed, on another machine | Leaving a slow store | Waiting for it |
|---|---|---|---|
| A checkpoint, 23 workers a store | 21.7 | 48.6 | 19.6 |
| The same, 92 | 45.3 | 205 | 55.2 |
| Small files, 92 | 15.9 | 51.3 | 14.8 |

## What relays cost

With only two stores they spare few calls, and each block makes one more hop. In that benchmark, small files from the stores alone took 36.9 s at 23 workers a
store and 165 s at 92, against 31.5 and 148 before relays, on another machine. With one of eight stores at a tenth of the rate, cold reads took 16.3 s against 31.6,
and warm ones 14.4 against 11.4. These are single runs.

## Large files and uneven stores

Warm reads of one large file reached 58% of linear at 16 stores (324 MB/s from one, 3,008 from 16). Those reads go to the owners, and each
owner gets an equal part. In the bursts on the same machines, the two slowest stores that we looked at were full at about 200 MB/s while a fast one sent
400 to 500. Sixteen times 200 is what we got. An earlier set of machines gave 79 to 102% from 2 stores to 15, with the same read path.

Reading round a slow store starts only at four times the median's wait, so it doesn't help here. Sending each stripe to the less busy of its two
holders should, at the cost of holding hot blocks in both their caches. It was [built later](large-files.md), which also showed that this isn't the whole cause.
