# A renamed site retires itself

Found by the tester of the operator's tools. After a renaming from `kestrel-20260301` to `kestrel`, retiring the old name retired the live site.

**Cause.** Any eight hex digits passed for the source's own suffix.

**Fix.** The suffix must be the one that the site's id gives.

**Test.** `TestARenamedSiteGetsItsNewNameThoughTheOldEndsInADate`. `TestASecondSiteKeepsItsNameWhenTheRollIsLost` had a made-up suffix, and now has the real one.
