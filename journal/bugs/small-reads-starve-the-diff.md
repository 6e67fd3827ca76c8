# Small reads starved the diff

The tester under stress found it. A snapshot of 200 changes took over two minutes on a slow disk.

**Cause.** Each of the diff's few reads queued at the disk behind 1,024 of the jobs'.

**Fix.** While a snapshot is taken, jobs' reads get only as many slots as the disk empties in 50 ms, and 8 at least. Express reads get twice that.

**Test.** `TestADiffFindsFewReadsAheadOfItOnASlowDisk`.

**Cost.** Where a read takes over 50 ms even on an idle file system, only 8 to 16 run at once during a snapshot.
