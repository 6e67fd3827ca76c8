# A read that has begun outlasts its timeout

**Found by** a developer, as a cost of [failing reads whole](timeout-cuts-a-read-short.md). A job reads a file again, the kernel has only its first page, and the store is down. The read waits until the store
is back, or the process is killed. It used to return that page and no error. That breaks MOUNT7, to keep B4.

**Cause.** The agent fetches a read beforehand only if it has several blocks, and only those that the view hasn't had. Otherwise it hears of the read when the kernel has copied its start, and
`filemap_read` (`mm/filemap.c`) then drops any error.

**Why it stays.** The kernel doesn't say which pages it drops. To be sure of a read, the agent would have to hear of each one, and fetch it whether or not the kernel has it. Then no cached file could be read with the stores down.

**Script.** `e2e/bugs/users/begun-read-outlasts-its-timeout.sh`.

Open.
