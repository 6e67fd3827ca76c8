# Slow is no worse than dead

**The problem.** Every cold stream crosses every store, so one disk of eight that was slow, but not stuck, took 68 to 99% of the site's cold rate, and `status` had no problem.
Killing that store cured it. A catalog leader with slow syncs made each start take seconds. The only rules were absolute: a batch of 6 s, or one operation of 8 s.

## The verdict

| Option | Verdict |
|---|---|
| Lower the 6 s | A disk of 6 MB/s writes a batch in 0.35 s. A limit that low condemns every disk of a busy site |
| Refuse a cold block whenever the queue is long | A fetch is admitted seconds before it is written, so the queue swings, and each swing stalls all streams. Nothing to name in `status` |
| Compare queue times with the peers' | Near saturation, equal disks' queues differ by any factor, and a disk that is only given more work looks sick |
| **Compare both the wait and the cost**, which is busy time for each byte | More load lowers a disk's cost, since its batches fill. So a busy disk is never blamed, and a slow one that keeps up is left alone |

Only the last was built, in `base/pace`. A disk lags after 3 s of twice the median cost and four times the median wait. Stores learn the others' figures from the heartbeats that they already
send at random, so the cost doesn't grow with the site. A store's other disks count as one peer, or a bad controller's disks would vouch for each other. Only figures of the last moments count, so a stall of all
disks at once has no peers to lag. Time is counted in ticks, so a pause of the process is one tick.

**Taking it back.** A disk that is spared its work has no queue, so going by its waits would flap every few seconds. It writes 2 MiB every 3 s, and returns once that has for 8 s been about as cheap
as the peers' writes, or twice as cheap as when it was condemned. Each relapse doubles the 8 s, up to 10 minutes. The probe and the doubling are those that failed writes and the catalog's leader already had.

**The rules for stalls stay.** They fail the writes of a store that has no peers, or whose peers are idle or stuck too, and that needs a limit in seconds.

## What a laggard is spared

- Within a store, `Set.put` passes it over, and its queue moves to the other disks.
- A store with no better disk refuses cold blocks, as one that can't write does. Passing them through it was rejected: that is a second hop for an eighth of all bytes.
- Second copies go to the next store that is as far away, and to the laggard if there is none. Leaving them to repair, as for a dead store, would leave one copy for as long as the disk limps.
- It keeps its place in the ring. Treating it as lost would copy all that it has.

**Wrong guesses.** At first it refused other stores' fetches for evacuation too, while making its own: 12 of 30 blocks crossed twice. `BlockRequest.needed` mends that.
And a repair pass goes through the stores in turn, so one that began to give the laggard all that it had missed held up the others' repairs. A laggard now has 10 s of each pass.

## Figures

20 cold streams through 8 stores, on three cores. The slow disk is a FUSE file system with one queue, and 10 ms for a read or sync. Single runs, in MB/s for each 10 s after the fault.

| Case | Sound | e58bbfc4 | Now |
|---|---|---|---|
| 400 Mb/s; one disk at 3 MB/s | 57 to 60 | 38, 21, 0.3, 0.7, 0.4. Longest read 47 s | 56, 58, 62, 59, 59. Longest read 4.4 s |
| 800 Mb/s; at 6 MB/s | 109 to 120 | 1 to 18 | 95, 129, 114, 113, 114. Longest read 9.6 s, and 0.5 s once it is found |
| 400 Mb/s; at 6, mended, then at 12 MB/s | 61 | | 56 to 62 throughout. Three changes of verdict, one for each change |
| One of a store's three disks at 2 MB/s; 3 stores | 61 | | 58, 59, 59, 59 |
| All eight at 6 MB/s; then sound, beside 24 busy loops | 61 | | No verdict in 90 s |
| Stores of 200 MB, which always evict; one at 3 MB/s | 55 | | 56, 56, 56, 54 |

The link carried about 1% more than the jobs read. The limit is the link's rate, and the rest is the 4 s that a verdict takes.

## The catalog nodes

etcd's syncs don't pass through `base/timedfs`, and a node that is idle makes few. So each voter times a sync of its own twice a second, and the same judge compares them, above 50 ms.
A slow leader hands over at once, since the verdict has its own patience. A slow node still leads if no other can.

| The disk takes 100 ms; 40 starts | e58bbfc4 | Only the hand-over | Now |
|---|---|---|---|
| The leader's | Median 4.2 s | 0.55 s | 0.57 s |
| That of the follower which the worker asks | Not measured | Median 2.0 s | 0.47 s; p90 2.4 s, before the verdict |

A slow follower had seemed to cost nothing, but only because the worker had drawn another. So `WatchSite` names the slow nodes, and calls of the control service go to them last.
Listings stay, since those are mostly in memory, and moving them would load the other two.

`status` had said that no job could start. A survey's second began before the node read its own roster, which waits for a commit, so a slow node found the others silent. And a node that is
late for a survey but answers a ping is now called slow.

## What is left

- Evacuation still writes to a laggard, at its pace. Refusing would have to tell a new copy from the check of an old one, and know that the other stores have room.
- The probe only writes. A full disk that is slow only in its reads lags through eviction, passes the probe, and is tried again at the doubling intervals. With 10 ms a read it was back after 10 s; the site's rate held.
- The snapshot that is under way when the leader's disk slows took 7.6 s, against 9.1 s before and 1.0 s when sound.
- No real disk was slowed.
