# After a restore, a site passes a pin that it hears of late

**Found by** a tester, in what [an earlier fix](restore-of-both-ends-a-held-pin.md) left. `source.dir` and the catalog node were restored from backups, and the only store was wiped. The worker of a newer pin was paused
until the site had a later tree. The pin ended, and its view got `ESTALE`. A new job on another worker also got the backup's snapshot, after later ones had been shown.

**Promise.** A live pin stays readable (PIN1). failures.md asks only that agents be back within a pin lifetime.

**Causes.**

1. A catalog grew only at its end. To take an older tree it had to drop the later ones, which neither the source nor a lone node could do once a site had them.
2. A store that was wiped, unlike one that was restored, raised no doubt. The site called its list of pins complete, and the source released the pin's hold.
3. Such a site waited until it had the source's first offer, but a restored source makes none in its first answer.

**Fix.**

1. A catalog takes a tree at any free number (`catalog/insert.go`), in one ingest that leaves all other trees as they are. The source lists a pin's hold whenever it hears of it (`gapsLocked`, in `source/relist.go`),
   and nodes fetch it like any other. That replaces the source's going back and borrowing its trees again, and the nodes' going back in turn.
2. If the stores can't vouch for a restart, and the source had given a number above the head, nothing is released for a pin lifetime.
   The `directory` driver took [a fix of its own](restore-passes-a-late-pin-of-plain-copies.md).
3. The site then also waits until it has reached [the highest number that the source has given](restore-gives-a-pins-number-to-another-site.md).

**What failed.** At first any restart that the stores couldn't vouch for counted. That took in every upgrade, as a tester showed with `e2e/bugs/upgrade/site-upgrades-whole.sh`, and a restart just after a store had joined.

**Rejected.** Letting a lone node drop its head and fetch it again: with the link cut meanwhile, browsing would stop. Rebuilding a clone and swapping it in: that waits for every open reader.

**Cost.** New snapshots wait while the tree goes in. If the catalog has no older tree, that takes a whole transfer and a rewrite of the next tree's keys. New views of the catalog wait for the one ingest.
After a restart with most stores wiped, holds may stay for one pin lifetime.

**Tests.** `node.TestAPinThatIsHeardOfLateGetsItsTreeBack`, `control.TestARestoreThatWipedStoresHideReleasesNothing`, the step `insert` of `catalog.TestCatalogFollowsTheModel`, and `e2e/bugs/pins/restore-passes-a-pin-that-is-heard-late.sh`.
