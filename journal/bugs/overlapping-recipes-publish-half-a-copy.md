# Two runs of the manual's recipe published half a copy

**Found by** a tester of the drivers. The recipe for plain copies was run again during the first run's pause. Jobs got 4 of 9 files, and `status` said nothing.
d25255d adopts such a copy too, but its recipe had no pause and removed nothing.

**Promise.** B1, DIR4.

**Cause.** All runs of the recipe at `docs/drivers.md:97` share `.new`. The second removes the first's copy and begins its own, which the first then renames into place. A lock, or a name for each run, would prevent it.

**Test.** `e2e/bugs/drivers/overlapping-recipes-publish-half-a-copy.sh`, which takes the recipe from the manual.

**Fix.** The recipe runs under `flock`. The lock is outside the copies' directory, whose times the driver reads.
