# A leader whose disk hangs

**The problem.** `node-without-a-majority-hides-changes-of-stores.sh` freezes a catalog node's disk, and failed 3 runs of 28. A trace showed that the leader had hung in the commit of etcd's
database, and not in its log. etcd's raft loop writes only the log, so heartbeats went on and nobody called an election. Every read on the leader waited for the commit's lock.
`catalog/hung-leader-stops-snapshots.sh` shows that each time. A hang under the catalog or a transfer had the same result, which `catalog/hung-transfer-stops-snapshots.sh` now shows on c593eaaa.

There were two causes. `canLeadLocked` counted errors, and a hang gives none. And `HandOver` read the roster from the database, so it would have hung too.

**Options.** Only the last was built.

| Option | Verdict |
|---|---|
| Write and sync a probe file each second | It misses a hang of one file, and adds syncs beside etcd's |
| Give way when an offer has gone unapplied for some time | A large transfer or a slow link looks the same, and would do so on each next leader |
| Let the followers depose a silent leader | They can't tell its fault from their own |
| Pebble's `WithDiskHealthChecks` | It leaves out reads |
| Each node times its own single operations | It needs no other node, and much work doesn't look like a hang |

**The rule.** A disk hangs when one file operation of the catalog or a transfer has taken 8 s (`base/timedfs`), or when etcd has for that long answered no local read, or applied none of what is committed
(`quorum/hang.go`). The node then can't lead, and `status` names it. Its neighbours count it as down. They would otherwise wait 30 s for a transfer that it relays.
After 10 s more it gives the lead to a node that can lead. `hung-leader-stops-snapshots.sh` takes 23 s in all, and its control 9 s.

**No storm.** The 10 s double each time that a node gives way, up to 5 minutes, and return after 30 calm minutes. A node that was at fault whenever it led would give way under 20 times an hour, not 360.
Barring such a node from the lead was rejected, since it may be the only one left when the next really hangs. With every sync of the leader delayed by 0.5 s for two minutes, 19 snapshots
were applied, and no node reported a hang or gave way.

**A wrong turn.** The first `HandOver` left out the successor's confirmation, which needed the roster. But raft takes no proposal during a transfer of the lead, so tries at a node that is cut from the peer port would have stopped all pins.
It now uses the roster as last read.

**The source's `status`** spoke only after a minute of silence, and never if the leader went on calling. It now says when a destination has been behind for 30 s without applying anything (`source/lag.go`).
Seconds in which any tree was being sent don't count, so a slow link raises no alarm. One destination's long transfer therefore delays the report about another.

**Costs.** Timing a file operation takes 0.23 µs, or 0.38 µs with four threads contending. A diff that takes over 30 s to apply after its last byte shows as a problem until it is applied.
The small files that a node writes outside the catalog and etcd aren't timed. A hang of the whole disk shows within 10 s all the same, since etcd writes that often.

## Second reading

The scripts that showed these stalls are as they were written. `hung-leader-stops-snapshots`, `hung-transfer-stops-snapshots`, `partly-hydrated-feed` and `hung-read-is-never-made-again` end in BUG on c593eaaa, and hold now.
`second-save-blocks-on-a-full-disk` holds.

- With its only catalog node's catalog frozen, a site named that disk, and both sites named the unapplied snapshot. A job started, and all was well after the thaw.
- Seed 170007 of `e2e/record` froze or filled nine disks under load, and passed.
- Leaving cold blocks out of a pack costs a slow link nothing. Twelve workers read a cold 96 MiB file at 20 Mbit/s in 41 s, against 40 s on c593eaaa, and it crossed once. That is one run each.
- Repeating fetches let [one hung file stop all cold reads](stalled-fetches.md), which is fixed.

**Left.** A node that is resumed after a pause of 12 s says for about a second that its disk hangs, since the pause counts as an operation's time.
