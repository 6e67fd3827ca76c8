# A replaced node that has its own store releases live holds

**Found by** a tester, after the fix of [replaced-node-outlasts-a-contest](replaced-node-outlasts-a-contest.md). Script: `e2e/bugs/pins/replaced-node-with-a-store-releases-live-holds.sh`.

A site's only node has both roles, and is moved to another machine with a copy of `node.dir`. The old machine boots, and runs for a pin lifetime. The new one is then down for 15 s. The source releases a
running job's snapshot, whose changed files give `EIO`, against PIN1 and HOLD1. d25255d releases it even while both run.

**Cause.** The stores decide which catalog nodes are the site's, and the old node's own store follows it. So `awaitFollowed` (`internal/meta/control/replaced.go`) returns, and its pins lapse.
Only the source's contest keeps the holds, and `contested` (`internal/source/terms.go`) ends once one side has been silent for 7 s.

**Fix.** Each call names its `CatalogSet`, and the source records the latest in its ledger. The word of a set that it replaced puts every hold in doubt, until the latest gives its own.
`TestReplacedNodesReleaseNothingUntilATakeover` shows it.

Two copies that have called side by side also stay in contest through any silence (`TestSilenceEndsNoContestOfTwoWholeSites`), since they may have the same addresses, or the workers may have gone back to the earlier one.
That ends by itself if the earlier one stops with no pins left, and otherwise with `takeover` (`TestASplitEnds`).

**Tried first.** That lasting contest alone. A restart of the source forgot it, and [a hung disk set it off](hung-leader-keeps-every-snapshot.md).

**Cost.** Two fields in each call, and one in the ledger. The source keeps every snapshot until `takeover` if a site goes back to its earlier nodes, or an old copy is stopped while it still has pins. `status` says so.

**Not covered.** [A source that doesn't know of the move](unheard-move-releases-live-holds.md).

**The script is as strict as it was.** A restart of the source was added after the first try, and its old case became the control. A tester who didn't write that change checked it. The control has the old steps, waits and checks,
and gives `EIO` on the build before that try. After that try only the control passed, and with the fix the script does too. The old control, in which the old machine stays off, is gone.
