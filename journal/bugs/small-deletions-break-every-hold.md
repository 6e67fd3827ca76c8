# Small deletions break every hold

**Found by** the tester of the source. Script: `e2e/bugs/source/small-deletions-break-every-hold.sh`.

Below the floor, one break would have done. A user deleted a few files of 4 KiB, and all pinned holds were broken before the site had pruned.

**Cause.** Any rise of free space was taken for the end of the site's pruning.

**Fix.** The two minutes are always waited out. They also start again after a restart, if the ledger has a broken hold. The old test required the guess, and now requires the break once the time is up.

**Test.** `TestTheFloorWaitsForTheSitesToolButNotForABusySnapshot`.

**Cost.** A site that prunes at once also gets one break in two minutes.
