# A failed scan of an older tree leaves records behind

**Found by** CI. `catalog.TestCatalogFollowsTheModel` drew a new history (`-rapid.seed=11857914466835972899`), after which 22 keys were left in place of 12. No tree was wrong.

**Cause.** Before a tree goes in below the oldest, `makeRoom` lists all of the oldest's records as its changes, which doubles the catalog. If that tree then never came, the list stayed
until the next snapshot was reclaimed, since `collect` deleted it only along with other garbage.

**Fix.** `collect` always deletes the oldest snapshot's changes, unless a transfer may resume on them. A scan isn't resumed, so one that fails gives up its room.

**Cost.** The next try of such a scan makes room again, which is one pass over the catalog.

**Test.** `catalog.TestAFailedScanOfAnOlderTreeLeavesNothingBehind`. The model's test is unchanged. It passes that history, and 8,400 new ones.
