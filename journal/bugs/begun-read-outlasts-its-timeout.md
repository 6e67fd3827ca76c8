# A read that has begun outlasts its timeout

**Found by** a developer, as a cost of [failing reads whole](timeout-cuts-a-read-short.md). A job reads a file again, the kernel has only its first page, and the store is down. The read waits until the store
is back, or the process is killed. It used to return that page and no error. That breaks MOUNT7, to keep B4.

**Cause.** The agent fetches a read beforehand only if its file has several blocks, and the view hasn't had them all. Otherwise it hears of the read when the kernel has copied its start, and
`filemap_read` (`mm/filemap.c`) then drops any error.

**Tried, and rejected.** The script passed with the agent [hearing of every read](second-read-of-lost-bytes-is-cut-short.md), and with it [changing the call's result](lost-block-cuts-a-read-short.md).

**Script.** `e2e/bugs/mounts/begun-read-outlasts-its-timeout.sh`.

Fixed since, by [the rule for failed reads](../failed-reads.md).
