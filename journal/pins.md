# Pins on etcd

## Transactions

1,500 workers ask for 300 names at once. Each call reads at one revision and commits one transaction that compares
the values it read, the head among them. Losers read again and find the pin made. Raft batches the syncs, so there
is no batching of our own.

One version number for the whole state, with a batch from each node, was considered and not built: a follower's
batch would keep losing to a busy leader's. Comparing values instead of revisions lets a founding replay the log
with a plain map.

On a shared 32-core machine, with three nodes and the callers in one process, the burst took 130 ms and 1,500
renewals 34 ms (means of 10). With the head left out of the comparison on purpose, the test that races pins against
publishing finds a pin on a snapshot that could already have been released.

## Lifetimes

An etcd lease would delete a pin without leaving a record of its name, and wouldn't survive a founding. A wall clock
would let a jump or an outage end every pin at once. So the leader raises a counter by one tick after sleeping for
that long, and a renewal copies the counter. That costs at most one write for each pin and tick, however many workers
share the pin.

## Ended or lost

A renewal can name a pin that the destination doesn't know. Either the pin ended so long ago that its record is gone,
or the destination was restored and must take it back. Taking the first for the second would stop all releases for a
day each time a long-absent worker returned. A pin therefore carries the revision at which it was made, and the state
keeps the highest such revision that it has forgotten.

## A restore that has the newest head

Such a backup lacks only pins, and all of them are on that head, or on the next if its acknowledgement never arrived. At first
only agents could tell, in the 5 s for which any full restart releases nothing. An agent that was cut off lost its snapshot.

No disk can show that it is the latest, so there were these ways. The last two were built.

| Way | Verdict |
|---|---|
| The whole grace after every full restart | Safe, but each restart of a lone catalog node would add holds for a day, and stop reclaiming and the budget |
| Wait for every worker that the state knows | Misses one that came after the backup, and waits for those that are gone |
| The source remembers the newest pin that it heard of | Exact, and free after a mere restart. It misses pins made while the link was down, which is just when the head stays the newest |
| After a stop of over a minute, pin the head and the next | Covers those. Ordinary pins show in `pins`, can be ended, and lapse. An outage costs two neighbouring holds for a lifetime |

What is left needs a backup and its restore within one minute, a pin between them that the source never heard of, and its agents silent for 5 s.

A restored destination also granted its old head until the source's first answer came. New pins now wait for that, for those 5 s at most. With a silent source, the
first pin after a full restart took 5.5 s in place of 0.6 s (medians of 10, on a shared machine).

## A name that a restore has lost

Found by reading, then reproduced: a worker that asked for a lost name before its pin was handed back got a new pin on a newer head,
and the hand-back left both alive in silence. Names now wait five seconds after any founding on old disks, since a quick restore
can't be told from a restart. That doesn't cover an agent that is cut off, so a late hand-back also ends one of the two.

Keeping the newer pin would end the workers that have run longest, and always keeping the older would undo `farsnap pin NAME`. Each pin
already records the one whose name it took, which tells a successor from a pin that was made in ignorance. Holding names back for the whole
grace was not built: it would stop every new named job for a day.

## Times of pins and elections

These figures were in the manual. They are of the code as it was when they were taken.

Three catalog nodes on 14 cores of an AMD EPYC machine that other work also used (load average near 40), at 4882d1a, 10
runs each, from `go test ./internal/meta/control -run - -bench . -benchtime 10x`:

| | |
|---|---|
| 1,500 calls make or join 300 pins at once | 0.21 s (mean) |
| 1,500 renewals at once | 0.09 s (mean) |
| Wait for a new pin after the leader is killed | 2.2 s (median), 2.5 s (worst) |
| The same after it is paused | 2.6 s, 3.8 s |
| The same after all are killed and started, before the wait for witnesses | 0.4 s, 0.5 s |
