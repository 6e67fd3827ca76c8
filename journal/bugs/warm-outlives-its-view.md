# A `warm` waits for ever once its view has ended

**Found by** a tester of jobs, beside [the fix for an ended pin](warm-blames-the-source-for-an-ended-pin.md). A view was unmounted while a `warm` of paths in it was at work. The view's pin ended, and its snapshot went. The warm still waited for a listing 90 s later, while `status` had no problem. One that needed no more listings blamed the source.

**Promise.** `warm` hydrates the named files or exits with 1, and a view whose pin has ended says so.

**Cause.** `openMounted` (`internal/worker/agent/warm.go`) borrows the mount's lease. `Lease.release` (`internal/reader/lease/lease.go`) stops renewing that, but never closes `Ended`, so nothing tells the warm. d25255d has it too.

**Fix.** The warm takes a lease of its own. So it hears of an unnamed pin's end, and keeps a named one alive.

**Test.** `e2e/bugs/mounts/warm-outlives-its-view.sh`.
