# A replaced catalog node that boots again releases a live pin's hold

**Found by** a tester of the core. A site's only catalog node was replaced by an empty one at another address. The old machine then booted with its disk and config.
One pin lifetime after the last change, the source released the snapshot of a running job, whose reads gave `EIO`. Until then the source released nothing at all,
since each new head or name began the grace again. `status` said only that pins may have been lost, and named no second node. With three nodes, an old one is refused by the others.

**Promise.** A live pin stays readable (PIN1), and the source holds what a pin needs (HOLD1).

**Cause.** Both nodes lead, under one site's id. The old one takes the new one's writes to the stores for a restore (`hearStore` in `internal/meta/control/handback.go`), takes in their pins, and follows the source.
No agent renews at it, so `lapse` ends them all. `hearLocked` in `internal/source/sync.go` believes any complete list that has the newest head, though two terms of one site keep calling side by side.
The stores take writes from both, too. d25255d loses the file in the same way.

**Fix.** A store tells a leader which catalog nodes it follows. A leader that isn't among them neither reads nor writes that store's copy. While most stores say so, it calls no source and lets no pin lapse,
and its own `status` says why (`internal/meta/control/replaced.go`). The stores may list both, and a node that was only cut off can reach the source first. So the source also takes a term that calls again after a later one
for a contest, and keeps every hold until that has ended (`internal/source/terms.go`).

That left two cases, in which the new node falls silent or the source restarts. [replaced-node-outlasts-a-contest](replaced-node-outlasts-a-contest.md) has their fix.

**Cost.** A deposed leader's late call delays releases by 7 to 12 s.

**Tests.** `TestACatalogNodeThatWasReplacedDoesNotSpeakForTheSite` and `TestALeaderThatReturnsReleasesNothing`. Both failed without the fix.
