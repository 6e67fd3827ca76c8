# A wiped store took itself for the whole site (K12)

Found by a tester of the stores, and by reading before. Script: `e2e/bugs/stores/wiped-store-takes-itself-for-the-site.sh`.

All catalog nodes and one store were wiped. Until the other stores came, all 30 evacuated files gave `EIO`.

**Cause.** With no `stores.json` and an empty site, a search had nobody to ask, and so was conclusive.

**Fix.** A store without that file calls nothing gone, and writes no such file, until the catalog nodes' list of pins is complete or a store with a whole list vouches for the site.
For the same reason it refuses to be an evacuated block's only copy.

A store that does remember another gave it up after a pin lifetime, since nobody could retire a name that the site didn't list. Now it waits and reports it, `retire --dead`
takes that name, and the site lists the names that were retired.

**Cost.** If every store was wiped too, reads of blocks that really are gone wait for up to a pin lifetime.

**Shown by** `store.TestAWipedStoreOnARestoredSiteTakesNothingForGoneAndNoCopyForEnough`, `store.TestAStoreThatTheSiteHasForgottenIsWaitedForUntilItIsRetired`.
