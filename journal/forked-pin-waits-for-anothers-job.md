# A job on a lost fork waits for another site's job

What is left of [K30](site-that-was-ahead-stays-stopped.md), found while fixing that. Script: `e2e/bugs/remaining/forked-pin-waits-for-anothers-job.sh`.

`source.dir` is lost while the destination that is ahead is cut off, and the source gives that one's numbers again. While the other destination pins such a snapshot, the first one's
older jobs can't read cold files that have changed since. They wait, their holds stay, and `status` names them. That is against CAT17 and CAT18.

**The cause.** A stub is opened through the source's catalog, which can have only one snapshot under a number. A fix needs a second catalog, lent by that destination while it also follows.
That was not tried: it changes both ends of a recovery. A restart of the source can also change which of the two sites waits.

Open. Ending the other site's pins of that time lets the reads go on.
