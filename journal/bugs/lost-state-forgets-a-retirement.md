# A lost `source.dir` forgot `holds retire`

Found by reading, and shown by a tester of the remaining bugs. Script: `e2e/bugs/recovery/lost-state-forgets-a-retirement.sh`.

A retired destination went on calling. After `source.dir` was lost it got new snapshots, and read a file that was made after its retirement. That broke HOLD14.

**The cause.** Only the ledger had the mark. The list that is kept with the holds left retired destinations out, so this one passed for new.

**The fix.** The list has them, with the time of each retirement or return, and of two entries the later counts. The `directory` driver loses its list with `source.dir`, so
the destinations bring it back. They now keep it in their control state, where it was only in the leader's memory. A second site under one name finds its own name there too.

With that driver, [a site that was retired while it was away](lost-state-forgets-an-unheard-retirement.md) and never called since doesn't know of it, which took a later fix.
The list keeps 64 entries, and drops the oldest retirements first.

Tests: `TestARetirementOutlastsTheSourcesDirectory`, `TestARetiredSiteThatHasRestartedStillTellsADirectorySource`, `TestTheLaterDecisionCountsWhoeverBringsIt`,
`TestASecondSiteKeepsItsNameWhenTheRollIsLost`.
