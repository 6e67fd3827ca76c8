# A node from two moves ago releases live holds

**Found by** a tester, as what is left of [empty-old-node-takes-the-site-back](empty-old-node-takes-the-site-back.md). Script: `e2e/bugs/pins/node-from-two-moves-ago-releases-live-holds.sh`.

A site's only catalog node is replaced twice, and the stores list all three addresses. The first machine boots with an empty disk while the third is down for 15 s.
A running job's changed file then gives `EIO`, against PIN1 and HOLD1. It showed in 2 of 2 runs, and the control, with one move, held. d25255d wasn't tried.

It also showed with one move, where the source lost `source.dir` and recovered before the old node returned. A mere restart of the source did no harm.

**Cause.** `followSet` (`internal/source/terms.go`) overwrites `left_addresses` at each move, and only the ledger has them. So the empty node counts as the newest, and its pins lapse for want of renewals.
Behind that, the stores turned to the empty node, since nothing on them said that it had been replaced.

**Fix.** A `CatalogSet` lists the addresses that the site has given up, in a move or by retirement. Each set takes the list over from its state or from the stores' copies. A store stays with its nodes
against any on that list (`claimStore` in `internal/meta/control/replaced.go`), so the old node never speaks for the site, whatever the source has lost. The source also adds to its list, and gets it back with each call.

**Tests.** `TestStoresDoNotTurnToAnEmptyNodeFromTwoMovesAgo` and `TestReplacedNodesReleaseNothingUntilATakeover`.

**Cost.** To go back to an earlier address with an empty disk, the stores must be restarted with only that one listed, as `status` says. Each list has the last 64 addresses.
