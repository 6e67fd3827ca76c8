# An idle link cut the default budget to a tenth

Found by a tester of the source. Script: `e2e/bugs/source-holds/idle-link-evacuates-early.sh`.

On an idle link of 10 Gb/s, with 700 MiB of 1 GiB free and 18 minutes left, the source evacuated a hold of 100 MiB, which took a second. It sent a file that nobody had opened, and
that then existed only on the stores. If a job had first read 64 MiB, the hold stayed. That breaks READ4, B9 and HOLD8. d25255d doesn't have it.

**The cause.** Once the file system would be full within a day, `evacuationRate` (`internal/source/budget.go:103`) counts only on what the link has been seen to carry. That is nearly nothing
after each start of the source, until jobs read much that is cold. So the budget falls from half of the room to a tenth, and the whole hold goes, though its first seconds show that the link is fast.

**The fix.** When the budget depends on a rate that the link has yet to show, the source sends padding until it has shown that rate or is full (`link/probe.go`). Meanwhile, for a fiftieth
of the time left, the budget hopes for the best. A probe that began only with the trend's first minute delayed evacuation on a slow link by 8 s more, so it begins after 15 s of a fall.

**The cost.** Some seconds of padding, in room that no request wants, on a source that will be full within a day. The protocol has one more field, which stores ignore.

Tests: `TestAnIdleLinkIsProbedBeforeAnEvacuation`, `TestAProbeShowsTheRateOfAnIdleLink`.
