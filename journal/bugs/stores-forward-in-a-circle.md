# Two stores forward a cold read to each other for ever

Found by a developer, while tracing [a read that hung in CI](read-hangs-after-a-lost-catalog.md). d25255d has the same code.

**How it showed.** One of two stores had yet to hear of its own enrolment, and the other had heard. Reads of half of the cold blocks never ended.
Each store sent the other heartbeats, so no reader moved on, and each flight kept the other alive after the readers had left.
Adding a store to a busy site opens that window, above all if the new store follows a catalog node that lags.

**Cause.** A store forwards a request to the first live store that precedes it in the block's order. One that its own roster lacks took all others to precede it (`above` in `internal/store/roster.go`).

**Fix.** Such a store forwards nothing. Any two rosters that include their owners agree on who comes first, so no other circle can form.

**Cost.** A block can cross the link twice if a reader asks a store that has just been retired.

**Test.** `TestAStoreThatHasNotHeardOfItselfForwardsInNoCircle`, which timed out with 34 of 64 blocks read.
