# A restored source gives a pin's number to another site

**Found by** a tester, in what [an earlier fix](restore-of-both-ends-a-held-pin.md) left. `source.dir` and one site's catalog node were restored from backups. A second site, which had been away since those, called first
and got a new snapshot 2. The first site's pin on the earlier snapshot 2 ended, and its view got `ESTALE`. If the second site calls last, the pin reads.

**Promise.** A live pin stays readable (PIN1).

**Cause.** `detourLocked` (`internal/source/goback.go`) doesn't go back for a number that was offered for another tree. An offer waits only for the witnesses of the site that gets it.

**Script.** `e2e/bugs/pins/restore-gives-a-pins-number-to-another-site.sh`. d25255d lists nothing again.

Open.
