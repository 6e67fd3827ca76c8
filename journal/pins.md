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

A restore can also lose a pin without losing a snapshot, and then only the pin's agents can tell. So nothing is
released for 5 s after any full restart, and the site's revision changes, which prompts agents to renew. An agent that
can't reach the destination in that time is not covered: its snapshot may be released, and reads of contents that
only that snapshot had then fail.
