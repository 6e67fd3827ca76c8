# What a read timeout means on a mount

**Partly replaced** by [failed-reads.md](failed-reads.md): a signal now ends a page fault, and its clocks are gone.

`lab check` found four reads in 34 million calls that got `EIO` after 0.7 to 1.6 s of a 2 s timeout.

## The cause

In `mm/filemap.c`, a reader that finds a page locked by read-ahead sleeps (`filemap_update_page`). If the page is then still
not valid, it reads that one page itself, and only this error reaches the program. So a timeout costs two requests. To keep it
at one timeout, the agent gave 2 ms to any one-page request within 100 ms of a failure on that page. But the read-ahead may have
begun long before the reader. With `POSIX_FADV_WILLNEED` 750 ms ahead of the read and a timeout of 1 s, reads failed after 255 ms.

## Options

| Tried | Result |
|---|---|
| 2 ms for any retry | Fails early, as above. The checker had an excuse for part of this, which hid how common it was |
| No shortcut at all | Right for `read`. A Go program that touched a mapping never got its `SIGBUS`; the test hung for its ten minutes |
| 2 ms only for a thread whose own request for that page was interrupted, and then timed out | A goroutine that took over the thread of one that had failed got its fault after about 10 ms of 200: in 8 of 8 runs with `GOMAXPROCS=1`, and 2 of 8 with 2 |
| The same, for a process and the stack pointer and instruction in `/proc/TID/syscall` | Kept. None early in 30 runs with `GOMAXPROCS` of 1, 2 or 4, on two cores of a shared machine. 16 goroutines on one page all had their faults within 5 s |

The hang was a surprise. A fault that has slept returns to the program if a signal is pending, and then starts from the
beginning. Go signals a thread that seems busy every 10 ms, so no fault ever reached its last try. The kernel reports signals
only for requests that the thread itself waits for, so such a report proves that the thread has waited the whole timeout.

The cost is that a read usually fails after two timeouts, and N threads on one page after up to N + 1, since the page's lock
lets one ask at a time. A request doesn't say since when its thread has waited. Failing late only delays a job that is lost
anyway, and failing early loses one that might have lived. The checker's excuse is gone.

## A busy program

The reader had 100 ms to come back. But Go's signal is its scheduler's, and the goroutine then waits behind all other busy ones. With 30 to a
thread, the fault hadn't come after 20 s of a 300 ms timeout. A reader in a page fault now has 10 s, until it first comes back without a new signal.
A program that survives its `SIGBUS` and tries again thus waits afresh, unless a signal met the fault's very last try; the agent can't tell that
try from the first.

## The exception in full

The manual has the short form.

`--read-timeout` has one exception. If a read timed out with a signal pending, and the same process asks for that page
again within 100 ms, from the same instruction and stack address, it counts as the same read and fails at once. In a mapping,
where a signal restarts the read, the first such return may take 10 s. Where the
agent may not read `/proc/TID/syscall` (`kernel.yama.ptrace_scope=3`), so does any such read by the same thread.
