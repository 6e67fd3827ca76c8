# Keeping users apart

Random faults had one user, so they found none of this. Aimed tests at 0640bcf did: anyone could join any pin, one user could
take all 10,000, reports named files in closed directories, and a mounted subtree was open to the whole machine.

## Names

| Option | Verdict |
|---|---|
| One set of names, and refuse another's pin | No wrong tree, but whoever takes `test` first blocks it for all |
| Own names, falling back to root's or to shared ones | The silent old tree again |
| **Own names, and `@USER/NAME` for a shared pin** | Chosen. No name could begin with `@`. `~USER/NAME` reads better, but the shell expands it |

Live pins aren't migrated. Bob's job may be running on Ada's pin, and nothing records that. Had her pin moved to her names, his next worker
would have made a new pin on a newer tree. So an old pin keeps its common name until it ends.

An ended name used to go with its pin's record, after seven lifetimes or 100,000 later ends, which one user could bring about. Now only the
record goes. The names need a bound too, and a Bloom filter would in time refuse names never used, so the user with the most loses their oldest.
Slurm's own names are still forgotten, because job numbers come round again.

I first made the job's name on the link unique too, and took it out again: the link had begun to share by user and then by job.

## Limits

A fixed 1,000 pins a user would break 1,500 workers that each take an unnamed pin, and eight users would still fill the room. A user may
instead have fewer than are free, as switches share a buffer between ports: 4,000 alone, and it takes thirteen greedy users in turn to fill it.
A named pin that a Slurm job makes counts as the user's, or `sbatch` in a loop would take Slurm's room.

A counter in each transaction would be exact, but a user's burst would commit one pin at a time. The counts stay outside the comparison, and
each node runs 128 such transactions at once, which bounds the overshoot.

Names, counts, that bound and a log line for each pin together slowed a burst of 1,500 calls for 300 pins from 192 to 224 ms. Those are medians of
five alternating runs on a busy 32-core machine; the ranges were 181 to 223 and 191 to 328 ms.

## A mounted subtree

| Option | Verdict |
|---|---|
| Refuse unless the mount point is private | Breaks `mount ~/view --subtree` in an open home |
| Narrow the top's mode, or give it an ACL | `stat` and `cp -a` would differ from the source, and several directories' groups don't fold into one ACL |
| Mount without `allow_other` | Also shuts out root, and so the agent's copying and Docker |
| **Never cache the top's attributes, and check the caller** | Chosen. Exact for each user, and only a `mount` below a closed directory pays |

## NFSv4 ACLs

Refusing every file that has one would close all of an NFS source, where each file has an ACL that restates its mode. Turning it into a POSIX ACL
needs the source's user names, and loses the order of denials. So each class of the mode keeps what all of its members surely have. The encodings
are from RFC 8881 and TrueNAS's header; no such file system was at hand, so the tests encode their own.

## Reports

Checking each subtree against the reader's rights would take lookups for 10,000 pins, so all of another user's are hidden. I began with a field for
each problem's harmless words, but any new message that forgot it would leak. Now all that the source quotes is hidden, and the error after "can't".

## A queued job's pin

`squeue` and `scontrol` show neither flags nor environment. The sweep already runs as root on the controller, where a batch job's environment is a
file. The format is Slurm's own, so where the variable isn't found the sweep keeps every pin that the job could name. Telling the destination at
submission would need an agent on each login node and fail in an outage, and the plug-in doesn't know the job's id then.

## A deep glob

`estimate 't/**/f'` copied the path at each level. On a chain of 30,000 directories the agent peaked at 5,213 MiB. With shared paths and a stack
of its own in place of recursion, it peaks at 102 MiB (one run each).

## Links under `warm`

I first followed every link to a file below a directory. An existing test then fetched twice its bytes, as the manual had promised it wouldn't.
Links are now followed only where there is nothing else, and counted otherwise.
