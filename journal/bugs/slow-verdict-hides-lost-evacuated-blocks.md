# A slow verdict hides lost evacuated blocks

**Found by** `TestBlocksOfAnEndedPinAreNotReportedLost`, which failed on a loaded machine: in 8 of about 25 runs beside busy loops.

**Cause.** A repair gave up on blocks after 10 s without a new label (0.2 s in tests), on the guess that a silent store had them. That ended their searches, and the next try began afresh.
So if the source's answer and two searches took longer, `status` never named the loss, and blamed a store that was up. Blocks that had just been found to be gone were called failed too.

**Fix.** It gives up so soon only if a search has been unable to ask the source, a store or a disk. Otherwise it waits for 30 s. A verdict counts as progress, and stands.

**Test.** `TestALossIsReportedThoughTheSourceIsSlowToConfirmIt`.

**Cost.** A label whose blocks no store has, and which the source doubts, holds up the repair of the next for 30 s, not 10.
