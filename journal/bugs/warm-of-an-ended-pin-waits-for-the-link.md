# With the link cut, a `warm` waits though its pin has ended

**Found by** a developer, beside [an earlier fix](warm-outlives-its-view.md). Script: `e2e/bugs/mounts/warm-of-an-ended-pin-waits-for-the-link.sh`.
A view was unmounted while a `warm` of paths in it waited for the link. The warm went on waiting, in one of its user's eight turns.

**Cause.** Its listings went through the view, which ends a wait with the pin. Its fetches went straight to the stores.

**Fix.** They go through `View.Warm`. The warm fails 2 s after the next renewal, so within about half a minute, and says that its pin has ended.

**Cost.** A warm whose pin has ended now also fails on a link that is merely slow.

**Test.** `view.TestAWarmWaitsNoLongerThanItsPinLives`.
