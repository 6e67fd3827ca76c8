# A lost block cuts a read short

**Found by** a developer, looking for [the same mistake](timeout-cuts-a-read-short.md) elsewhere. One block of a file is hydrated, and its hold is broken. In a view with no read timeout, a read of 4 MiB returns
that block and no error. The next read gets `EIO`. A bad sector at the source or an ended pin would do the same, and a view that is unmounted while the read waits does. It breaks B4, though a local disk with a bad sector answers alike.

**Cause.** `filemap_read` drops an error once it has copied anything.

**Why it stays.** The only request that can fail a read whole is one for the file's attributes, before each read. Views with a timeout make that, and pass the script. Dropping the test of the timeout in
`announcesReads`, `negotiate` and `newView` would do so for all. But every job's first reading of a long file would then be 1.3 to 9 times slower, and its cached reads would wait for a dead agent.
Nor would it help for a block that was read before and has been lost since. Waiting on, as after a timeout, would never end.

**Tried, and rejected: changing the call's result.** When a request's error would cut a read short, a helper process seized the thread with `ptrace`, sent the error, and caught the thread on its way out of the kernel.
It put the error in the place of the count, and moved the file's position back. That needed no request before a read, and cost about 35 ms for each such failure. This script passed, as did those of
[second reads](second-read-of-lost-bytes-is-cut-short.md), [begun reads](begun-read-outlasts-its-timeout.md) and [old mounts](old-mounts-read-outlasts-its-timeout.md).
But a root daemon that rewrites the registers of users' threads is too invasive. It also can't hold a thread under a debugger, and it leans on the kernel's insides. Two races turned up at once, and were mended:
`/proc/TID/syscall` shows a woken thread as asleep, and a thread whose request has failed may sleep on the page behind the next reader.

**Script.** `e2e/bugs/mounts/lost-block-cuts-a-read-short.sh`.

Fixed since, by [the rule for failed reads](../failed-reads.md).
