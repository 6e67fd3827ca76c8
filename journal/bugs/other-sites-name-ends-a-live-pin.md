# A pin at one site ends a live pin of that name at another

The source's list of names has since been replaced by [claims](../claims.md).

Found by a tester of the operator's tools. Script: `e2e/bugs/sites/other-sites-name-ends-a-live-pin.sh`.

Two sites have the default `destination.name`, and one user has a pin `train` at each. `source.dir` is lost, and the second site gets a new leader. That site's pin then ends under its job,
and nothing is logged. d25255d took the two sites for one.

**The promise.** PIN1, SRC2, and OPS10 for the silence.

**The cause.** The second site's page has no acknowledgement until it has lent its catalog, so `predecessorLocked` (`internal/source/sites.go`) gives the first site's page, and `Sync` sends
its `NewestPin`, though the caller has an id of its own and a head. `closeLostName` (`internal/meta/control/handback.go:224`) takes the later pin for proof that the name was started afresh, and
ends the live one. By the code, a second site that awaits `takeover` is told the same.

**The fix.** Only a caller without a head is told of its namesake's pins and head. A site that has lost all its disks hears of them before it has one.

Test: `TestASiteWithAHeadIsNotToldOfItsNamesakesPins`.
