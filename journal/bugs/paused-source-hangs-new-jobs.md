# A paused source hangs new jobs

**Found by** the tester of pins. Script: `e2e/bugs/source/paused-source-hangs-new-jobs.sh`.

A paused `directory` source was rebooted, and a blackout cost the site a store's disk. No job started until `resume`, and `status` named no pause.

**Cause.** After a reboot the source vouches for a head only once a round has shown that the site has nothing newer, and the pause failed every round.

**Fix.** A paused round looks without adopting. If the site has made a later snapshot, nothing proves that it wasn't shown, so jobs still wait, and `status` says to resume.

**Test.** `TestALookThatAdoptsNothingTellsWhetherTheSiteHasMovedOn`.
