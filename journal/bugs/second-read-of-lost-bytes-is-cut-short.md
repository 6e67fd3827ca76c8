# A second read of lost bytes is cut short

**Found by** a tester of the readers. Under `--read-timeout` a job had read a file. The kernel kept its first MiB, the stores evicted it, and its hold was broken. A read of 4 MiB then returned that MiB and no error,
so `dd` exited with 0. That breaks B4, as it does [without a timeout](lost-block-cuts-a-read-short.md). d25255d has it too.

**Cause.** The agent hears of no read of a file that was read whole, or that has only one block. Only a timeout then has the read [wait on](begun-read-outlasts-its-timeout.md); the kernel drops any other error.

**Fixed in part.** For a file that was read only in part, the agent took for granted what the view had read before. It now [asks the kernel](new-agent-fails-cached-reads.md), also for a read within one block
(`TestPrepareWaitsForAllThatItsCallerLacks`, `TestAReadOfOneBlockFailsWholeIfTheKernelHasItsStart`).

**Tried, and rejected.** With `announcesReads` true for every file of over a page, for good, the script passed. But with the agent down, `cat` of a cached file of 20 KiB then hung, in any Slurm job.
The keeper can't stand in, since a `stat` takes its attributes from the answer. Cached files were also much slower, in MB/s, in two runs on 32 cores with a load of 60:

| Reads of | Today | Tried |
|---|---|---|
| 4 KiB | 2,200, 1,500 | 91, 48 |
| 128 KiB | 3,800, 3,500 | 217, 313 |
| 4 MiB | 7,700, 3,800 | 403, 650 |

[Changing the call's result](lost-block-cuts-a-read-short.md) was rejected too.

**Script.** `e2e/bugs/mounts/second-read-of-lost-bytes-is-cut-short.sh`.

Fixed since, by [the rule for failed reads](../failed-reads.md).
