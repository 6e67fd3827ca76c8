# Frozen catalog nodes passed for slow ones

`TestAStalledJobSaysWhy/frozen_catalogs` found it on a busy machine. For a minute the job was told that the catalog nodes were slow, and never that none answered.

**Cause.** The detector listened only to the node that a call was trying. Each attempt gets twice as long as the last, also on a node that is known to be down.
So the last node was found silent after 41 s, or 59 s if the site had lagged before. For the same reason, a call stayed with a frozen node for up to 71 s after another had come back.

**Fix.** Once one catalog node is down and none has answered for 2 s, the detector listens to all of them. That takes 15 s, or 20 s after a lag of a second.
A call leaves a node that has been down for 10 s, stretched by the site's lag, if another is up.

**Tests.** `TestOneCallFindsAllCatalogNodesSilent` and `TestACallLeavesASilentCatalogNodeOnceOthersAreBack`, on a simulated clock.

**Cost.** A worker that waits in that state pings each catalog node, not one, at most every 0.7 s and soon only every 11 s.
