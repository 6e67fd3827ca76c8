# After a restart, a pass displaces others' files

**Found by** the tester of the stores. After a clean restart, one job's pass evicted all that a small running job had read.

**Cause.** The tallies of the segments, and the jobs' last fetches, were only in memory.

**Fix.** The index has them. [Second copies](second-copies-evict-a-small-jobs-files.md) had a related fault.

**Tests.** `TestALightJobIsSparedAmongManyAndAfterARestart`, and the script.

**Cost.** Under 1 KB of index for each segment. What an earlier release stored has no tally, so its jobs are spared only once they fetch again.
