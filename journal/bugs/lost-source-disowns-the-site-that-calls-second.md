# A lost source disowns the restored site that calls second

**Found by** a tester of restores, in what [an earlier fix](lost-source-disowns-a-site-restored-with-it.md) left. `source.dir` was lost, and one of two sites had its catalog node restored at the same time. The source recovered
from the other site, and gave it a new snapshot. It then refused the restored one, where no job started and cold reads waited until `takeover`. If the restored site calls first, it catches up.

**Promise.** The site needs no operator (SRC2, CAT18), and a live pin stays readable (PIN1).

**Cause.** `lostWith` (`source/plan.go:53`) needs the site's witnesses to have seen a number above the ledger's highest. The offer to the other site has raised that. `precedes` needs an acknowledgement, which was lost with the ledger.

Not tried with two sites on d25255d, which stalls with one.

**Script.** `e2e/bugs/sites/lost-source-disowns-the-site-that-calls-second.sh`.

**Fix.** `lostWith` goes by the ledger's highest number at the start. If the source has restarted since it recovered, the site's empty page shows the loss. A source that was restored,
and restarts again before that site calls, had neither sign, which took [a fix of its own](restored-source-restarts-and-disowns-a-site.md).

**Tests.** `TestAnotherSitesOfferDoesNotDisownASiteThatWasRestoredWithTheSource`, and `TestASiteThatWasRestoredWhenTheSourceLostItsStateLendsItsHead`.
