# After both catalogs were lost, a `directory` source's site waited for a new copy

**Found** while writing the script for [the pins that end then](pin-ends-with-both-catalogs-off-btrfs.md). New jobs waited until the site's tool made its next snapshot.
`e2e/bugs/recovery/both-catalogs-lost-waits-for-a-new-copy.sh` showed it only if the source was quicker than the stores. `both-catalogs-lost-and-late-stores.sh`, beside it, starts them last.

**Cause.** With this driver nothing at the source shows that there was a site, so it offers the newest copy as snapshot 1 at once. The stores then show a higher number, and the source had nothing new to give that to.

**Fix.** A source that has begun its catalog afresh then has the driver adopt that copy again, under a new UUID (`driver.Repeater`). That costs one more walk, and no file crosses again.

Two numbers for one UUID were rejected, since holds go by UUID. An old catalog gets no such help: the copies that it has missed may have been deleted, and jobs would go backwards.
A restart between the offer and the stores' word took [a later fix](restart-before-late-stores-waits-for-a-copy.md).

**Test.** `TestADirectorySourceAdoptsItsSnapshotAgainForStoresThatComeLate`.
