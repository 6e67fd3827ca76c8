# A second site with fewer stores than the first starts no job

Found by a tester of the fixes to the source and the catalog nodes. Script: `e2e/bugs/sites/smaller-second-site-starts-no-job.sh`.

A new site with one store is added beside one with two, both under the default name. It gets the tree, but no job starts, and `status` says that its catalog
nodes have restarted and that too few stores answer, though all do. At d25255d its jobs started.

**The promise.** PIN16, and "A second site under one name shows as `NAME-xxxxxxxx`" in `docs/retention.md`, which names no wait.

**The cause.** `greetLocked` (`internal/source/sites.go`) gives the newcomer the first site's count of stores. `Hear` (`internal/meta/control/restore.go:32`)
records it, and `vouch` (`keeper.go:242`) waits for that many. Until then the site takes no id, so the source doesn't list it and `snapshot --wait` doesn't
wait for it.

**The fix.** If the site of that name goes on calling for five seconds after the newcomer's first call, the source tells the newcomer that it is another site, and
it forgets the count. While the first site is silent the two can't be told apart, so the newcomer waits, and `status` says why. The test is
`node.TestASecondSiteUnderOneNameDoesNotWaitForTheFirstsStores`.
