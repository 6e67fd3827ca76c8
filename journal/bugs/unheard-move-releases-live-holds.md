# A source that doesn't know of a move believes the old node

**Found by** a fixer, as what is left of [replaced-node-with-a-store-releases-live-holds](replaced-node-with-a-store-releases-live-holds.md). Script: `e2e/bugs/pins/unheard-move-releases-live-holds.sh`.

While the source is down, a site's only node is moved with a copy of `node.dir`. The old machine boots, and lets the pins lapse. The source returns while the new one is down, and releases
a running job's snapshot, whose changed files give `EIO`, against PIN1 and HOLD1.

**Cause.** Nothing that runs has heard of the new node but the workers, which call neither the source nor the old node. So the source sees just what it would if the jobs had died.
By the code, the same goes for a source that has lost its ledger since the move, and for an old node whose release names no `CatalogSet`.

**Fix.** Those who know tell the old node. After a move the `Site` message names the addresses that were left. The new nodes and every worker keep calling them (`AnnounceMove` in `internal/reader/site/move.go`),
and an agent remembers that across restarts. An old node of the same site records its successor, and names it in each call to the source, which then releases nothing on its word until `takeover`.
One call is enough, and nothing rests on the source's ledger. The old node goes on serving, so a worker can't stop a site that has gone back to it.

**Tests.** `TestAWorkerTellsTheOldNodesOfAMoveEvenAfterARestart`, `TestNodesTellThoseThatTheyReplaced`, `TestOnlyNodesThatTheSiteHasLeftTakeAMove` and `TestReplacedNodesReleaseNothingUntilATakeover`.

**Cost.** At a site that has moved, each worker tries each old address every 3 s, for good, unless a store or mirror has it now. Going back to the old disks takes `takeover` even if the source never heard of the move,
and again if it loses `source.dir`. A site that has never moved makes no such call.

**Not covered.** [An old node that nobody reaches](untold-old-node-releases-live-holds.md), and a move that was made under an earlier release, which recorded no addresses.
