# Several large jobs evict a small job's files

**Found by** the tester of the whole system under load. Eight large jobs evicted all that a small one had read.

**Cause.** Only a job with over a quarter of probation was heavy. A segment also forgot each job that had filled under 1/32 of it.

**Fix.** A job is light if a quarter of probation belongs to jobs half as large again. A job's size is the most that it has had on the disk, or the remains of each large job would be spared. Light jobs get at most half of probation. (A first try switched all sparing off whenever the heavy jobs dipped under half, which cost the light ones everything.) A segment keeps an unbiased sample of its small entries. [Second copies](second-copies-evict-a-small-jobs-files.md) had a related fault.

**Tests.** `TestALightJobIsSparedAmongManyAndAfterARestart`, and the script.

**Cost.** None.
