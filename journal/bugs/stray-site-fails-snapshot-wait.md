# A stray destination that has gone fails every `snapshot --wait`

Found by a tester of the core. Script: `e2e/bugs/sites/stray-site-fails-snapshot-wait.sh`.

A destination of another source calls this one by mistake, and is switched off. A minute later `status` names no problem, but `snapshot --wait` exits 1 with
that destination's conflict, and advises a `takeover` of it.

**The promise.** TREE13, OPS1, CAT18.

**The cause.** `awaitApplied` (`internal/source/operator.go:59`) looks at every contact since the start, where `status` leaves out those that have been silent
for a minute.

**The fix.** The wait looks at the same destinations as `status`. Test: `TestAStrayDestinationThatHasGoneFailsNoWait`.
