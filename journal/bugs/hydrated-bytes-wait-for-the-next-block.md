# Hydrated bytes wait for the next block

Found by a tester of crowds. Script: `e2e/bugs/crowd/hydrated-bytes-wait-for-the-next-block.sh`. It takes an ordinary fault.

A job reads one block in the middle of a large file. The link is cut, and another job reads just those bytes with plain reads of 4 KiB. It gets 196,608 of 262,144, in both
runs, and then waits for the link. With `O_DIRECT` it gets them all. Any file that is hydrated in part has such edges.

That breaks READ5 and READ6: hydrated reads wait neither behind cold ones nor, with the link cut, behind stalled read-ahead.

The kernel's read-ahead isn't aligned to blocks, so one request has the end of the hydrated block and the start of a cold one. The agent answers a request whole
(`internal/worker/fusefs/read.go:43`), and its pages stay locked until then. Failing it would have the kernel ask for each page alone, but stalled read-ahead is failed
only once 512 calls wait (`internal/worker/fusefs/waiting.go:50`). A fix might also fail stalled read-ahead whose first block is at hand.

**The fix.** Read-ahead that has parts of two blocks is failed after a second, with the same proof that no thread waits for that very request. The kernel then asks for
each page that a program needs. `TestHydratedBytesDoNotWaitForTheNextBlock` shows it.

The cost is that second, and up to 32 small requests where a slow link was the only trouble.
