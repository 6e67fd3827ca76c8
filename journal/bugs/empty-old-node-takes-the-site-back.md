# A replaced catalog node that returns empty takes the site back

**Found by** a tester, from a lead in [replaced-node-outlasts-a-contest](replaced-node-outlasts-a-contest.md). Script: `e2e/bugs/pins/empty-old-node-takes-the-site-back.sh`.

A site's only catalog node is replaced by one at another address. The stores list both, and the worker only the new one. The old machine boots with an empty disk, and the new one is down for 15 s.
The stores turn to the old one, and stay. A pin lifetime later the source has released a running job's snapshot, whose changed files give `EIO`, against PIN1 and HOLD1.
`status` on the worker says that most stores follow other catalog nodes.

**Cause.** `noteCatalogSet` (`internal/meta/control/replaced.go`) dates an empty state by its founding, so the old address counts as the one that was set up last, and `claimStore` gives it the stores. It hears no renewals.
To the stores this looks like a second replacement.

**Fix.** The source records the addresses that the site last left, and releases nothing on the word of nodes there until `takeover` (`superseded` in `internal/source/terms.go`).

**Test.** `TestReplacedNodesReleaseNothingUntilATakeover`.

**Cost.** A site that moves all its catalog nodes back to their last addresses needs a `takeover`, and the source keeps every snapshot till then. `status` says so.

**Not covered.** The stores still turned to the old node, and the source knew only the last move, until [a later fix](node-from-two-moves-ago-releases-live-holds.md).
