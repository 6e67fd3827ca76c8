# A replaced node that has its own store releases live holds

**Found by** a tester, after the fix of [replaced-node-outlasts-a-contest](replaced-node-outlasts-a-contest.md). Script: `e2e/bugs/pins/replaced-node-with-a-store-releases-live-holds.sh`.

A site's only node has both roles, and is moved to another machine with a copy of `node.dir`. The old machine boots, and runs for a pin lifetime. The new one is then down for 15 s. The source releases a
running job's snapshot, whose changed files give `EIO`, against PIN1 and HOLD1. d25255d releases it even while both run.

**Cause.** The stores decide which catalog nodes are the site's, and the old node's own store follows it. So `awaitFollowed` (`internal/meta/control/replaced.go`) returns, and its pins lapse.
Only the source's contest keeps the holds, and `contested` (`internal/source/terms.go`) ends once one side has been silent for 7 s.

**Fix.** Once two terms that stores have vouched for have gone on calling side by side, silence no longer ends their contest. Only a restart of the source does, and `status` says so.
`TestSilenceEndsNoContestOfTwoWholeSites` shows it, and the script's first case is now its control.

**Cost.** The source keeps every snapshot from then until the operator restarts it.

**What is left.** The source restarts while only the old copy runs, as the script now has it, or the two never call side by side for 15 s. A fix is left to try: each call could name its `CatalogSet`, and the source could record
the latest beside its holds, and release nothing on an earlier one's word until a `takeover`. That changes the protocol and what a restore needs, and there was no time to test it.

Open.
