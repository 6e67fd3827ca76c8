# A view whose pin has ended crawls, and gives no error

**Found by** a tester of the operator's tools. A mount's pin was ended while the site still had its snapshot, as it does for the head or another job's pin. The view gave no `ESTALE`, and `status` said nothing.
It went on at about half a second a read: 12 MB of hydrated files in 40 s.

**Promise.** A view whose pin has ended gives `ESTALE`.

**Cause.** Once the view's context has ended, `actOnListLocked` (`internal/reader/view/follow.go:70`) sends no report, but `awaitList` still waits `placeWait` for the answer to one, in every read.
That is under `staleGrace` (`internal/reader/view/view.go:47`), which starts afresh for each call, so none fails.

d25255d has it too. Script: `e2e/bugs/operator/ended-pins-view-crawls.sh`.

**Fix.** Such a view waits for no list. It reads at its usual speed what the site still has, which are the right bytes, and gives `ESTALE` for the rest. **Test:** `TestAViewWhosePinHasEndedWaitsForNoList`.
