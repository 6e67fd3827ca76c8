# A new agent fails cached reads

**Found by** a tester of the readers. A job under `--read-timeout` had read part of a file. With the store down and the agent restarted, reads of 1 MiB there gave `EIO`, while reads of 4 KiB got the cached pages. So it goes with a file that was read whole through a mapping, or whose directory is first listed after the restart. By MOUNT13 and MOUNT17, only uncached calls should wait. It came with [failing reads whole](timeout-cuts-a-read-short.md).

**Cause.** `View.Prepare` (`internal/reader/view/prepare.go`) fetches each block that the view isn't known to have obtained, and only the agent's memory has that knowledge.

**Fix** (`internal/worker/fusefs/cached.go`). The agent asks the kernel which of a read's blocks it has, and fetches only the others. `FUSE_NOTIFY_RETRIEVE` sends back 4 KiB at most on these mounts, but two bytes tell of two pages,
and it takes no lock. A read that is all cached needs no catalog node either: it is answered [like a seek](seek-keeps-a-cancelled-job-alive.md).

Kernels without the patch "fuse: limit FUSE_NOTIFY_RETRIEVE to uptodate folios" also send back pages that were never filled. So the agent doesn't count those whose requests wait, or have lately failed.
It can't know of an earlier agent's failures. No such kernel was tried.

**Cost**, under a timeout, until a file has been read whole. In MB/s, two runs of `dd` each, on 32 cores with a load of 60:

| Reading | Before | After |
|---|---|---|
| Hydrated, by 128 KiB | 235, 319 | 127, 122 |
| Cold, by 4 MiB | 231, 269 | 243, 236 |
| Cached, by 128 KiB | 495, 1,800 | 239, 258 |
| Cached, by 4 MiB | 1,700, 2,400 | 533, 593 |

**Rejected.** `mincore` needs the file open. Closing it takes the inode's lock (`fuse_flush`), which a job may hold while it waits for the agent, so a killed agent could hang there.

**Tests.** `TestAnAgentThatKnowsNothingAnswersCachedReadsAndSeeks`, `TestAPageIsUnfilledFromItsFailureUntilItIsRead`, `TestPrepareWaitsForAllThatItsCallerLacks` and `e2e/bugs/mounts/new-agent-fails-cached-reads.sh`.
