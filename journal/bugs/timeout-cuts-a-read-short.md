# A read timeout cuts a read short

**Replaced** by [the rule for failed reads](../failed-reads.md).

**Found by** a tester of the clients, whose readers compared each `pread` with the source while the link was cut.

One block of a file is hydrated. Under `--read-timeout`, which Slurm jobs have by default, a read of 4 MiB that starts there returned 256 KiB and no error. So `dd bs=4M skip=2 count=1` wrote
a sixteenth of its range, and exited with 0. That breaks B4, by which a read never returns partial contents, and MOUNT7, by which the timeout fails it with `EIO`.

**Cause.** `filemap_read` (`mm/filemap.c`) ends with `return already_read ? already_read : error`. It copies cached pages without a request, and no request has the read's length. d25255d has it too.

**Fix** (`internal/worker/fusefs/whole.go`). With `FUSE_AUTO_INVAL_DATA`, `fuse_cache_read_iter` (`fs/fuse/file.c`) first asks for attributes that have expired, and returns that request's error.
A mount with a timeout has that flag, and lets the attributes of a file of several blocks expire at once, until the view has obtained all of it. The agent finds the read's range in `/proc`, and answers
once `View.Prepare` has fetched it. That passes over [what the kernel has](new-agent-fails-cached-reads.md), so cached pages stay readable with the stores down. If a later page times out all the same, the read
[waits on](begun-read-outlasts-its-timeout.md). So it does on a mount that an earlier release made, which lacks the flag.

**Rejected.** `fuse_direct_io` drops errors alike, so giving up the page cache wouldn't help. Pushing the range with `FUSE_NOTIFY_STORE` has the agent wait for page locks that only its own answers free.

**Cost**, only under a timeout. One `dd` of 192 MiB, one run each, on 32 cores with a load of 80:

| Reads of | Hydrated, before | After | Cold, before | After |
|---|---|---|---|---|
| 4 KiB | 342 MB/s | 39 | | |
| 128 KiB | 345 | 168 | 288 | 253 |
| 4 MiB | 552 | 348 | 370 | 199 |
| 192 MiB | 153 | 122 | 190 | 81 |

A cached `read` of a partly read file takes 40 to 50 µs and a `stat` 13, where each took under 2. They wait while the agent is down, or has forgotten the file and reaches no catalog node.
A file that has been read whole costs nothing more. Eighteen parts of 1.5 MB brought the same bytes across the link as before. A read that is longer than the agent's cache comes from the stores twice.

**Not covered.** `sendfile` and `splice` ask for no attributes, so no answer can fail them whole. With the link cut, `sendfile` reported the 256 KiB of 4 MiB that it had written, and the call for the rest gave `EIO`. `/proc` doesn't show the range of an asynchronous read, and the calls of 32-bit programs aren't known. Nor are [views without a timeout](lost-block-cuts-a-read-short.md).

**Tests.** `TestATimeoutFailsAReadWhole`, `TestAReadThatHasCopiedSomethingWaitsOn`, `TestAPreparedReadCountsOnce` and `e2e/bugs/mounts/timeout-cuts-a-read-short.sh`.
