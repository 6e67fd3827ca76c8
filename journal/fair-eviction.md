# Making a scan displace its own data

A block was protected only once two jobs had read it, so one job's pass flushed what a single job had read or somebody
had warmed. Segments mix jobs and go oldest first, so "evict from the largest job" has to mean "carry the other jobs'
blocks forward", and that costs writes. The rule must therefore also say when to spare nobody.

`TestScansDisplaceTheirOwnData` fills a 32 MiB disk from 100 jobs, adds 51 blocks of one light job, and then writes
three times the capacity from one or two scans.

| Rule | Light blocks left, of 51 |
|---|---|
| Heavy is over half of the largest job; spare the rest once the heavy have half of the space | 51 after one scan, 10 after two at once |
| Heavy is over a quarter of the space; the same condition | As few as 46, in some of ten runs |
| The same, with both marks a quarter lower once sparing has begun | 51 in all of twenty runs |

The first rule counted the light job as heavy while the scans were still small. That started the sparing early, the
stale jobs' data was carried past it, and its turn came while it was still counted so. In the second, the scans stay
exactly at the mark, since sparing is what stops their growth, and each dip evicted a segment of someone else's. Neither
was committed.

Two limits come from reasoning, not measurement. Sparing ends a day after a job's last fetch, or stale data would keep
half of the store from a job that rereads a large slice. And the spared blocks stay on probation: in the protected pool
they would push out files that many jobs share.
