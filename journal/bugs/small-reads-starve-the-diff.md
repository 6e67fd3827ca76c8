# Small reads starved the diff

The tester under stress found it. A snapshot of 200 changes took over two minutes on a slow disk.

**Cause.** Each of the diff's few reads queued at the disk behind 1,024 of the jobs'.

**Fix.** While a snapshot is taken, jobs' reads get only as many slots as the disk empties in 50 ms, and 8 at least. Express reads get twice that.

**Test.** `TestADiffFindsFewReadsAheadOfItOnASlowDisk`.

**Cost.** Where a read takes over 50 ms even on an idle file system, only 8 to 16 run at once during a snapshot.

**Still open in some runs.** On a quiet machine, beside `saturated-heir-slows-a-retirement`, the snapshot took 106 s or over 121 at 84d9a039, and 33 to 64 s at 33acbfdf. It took over 121 s once on an overloaded one. The cause wasn't traced.
