# A `directory` source that restarts before late stores answer waits for a new copy

**Found by** a tester, in what [an earlier fix](both-catalogs-lost-waits-for-a-new-copy.md) left. A source with no copy of its catalog lost `source.dir` together with the catalog node. It made its first offer and was restarted,
and then the stores started. No job started until the site made another copy.

**Promise.** A new view opens or waits (PIN16), and failures.md asks only that the daemons be started.

**Cause.** `takeFunc` (`internal/source/relist.go`) adopts the newest copy again only if `loop.afresh` is set, which is only in memory. After a restart the catalog passes for an old one.

**Script.** `e2e/bugs/remaining/restart-before-late-stores-waits-for-a-copy.sh`. It wasn't run on d25255d.

Open.
