# A source that doesn't know of a move believes the old node

**Found by** a fixer, as what is left of [replaced-node-with-a-store-releases-live-holds](replaced-node-with-a-store-releases-live-holds.md). Script: `e2e/bugs/pins/unheard-move-releases-live-holds.sh`.

While the source is down, a site's only node is moved with a copy of `node.dir`. The old machine boots, and lets the pins lapse. The source returns while the new one is down, and releases
a running job's snapshot, whose changed files give `EIO`, against PIN1 and HOLD1.

**Cause.** Nothing that runs has heard of the new node but the workers, which call neither the source nor the old node. So the source sees just what it would if the jobs had died.
By the code, the same goes for a source that has lost its ledger since the move, and for an old node whose release names no `CatalogSet`.

**What is left to try.** A copy of the set beside the holds would cover the lost ledger. The script's case has no fix short of keeping the holds of lapsed pins for good.

Open.
