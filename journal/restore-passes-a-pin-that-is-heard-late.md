# After a restore, a site passes a pin that it hears of late

**Found by** a tester, in what [an earlier fix](restore-of-both-ends-a-held-pin.md) left. `source.dir` and the catalog node were restored from backups, and the only store was wiped. The worker of a newer pin was paused
until the site had a later tree. The pin ended, and its view got `ESTALE`. If the worker isn't paused, the pin reads.

**Promise.** A live pin stays readable (PIN1). failures.md asks only that agents be back within a pin lifetime. No way to this was found while the witnesses have the pin.

**Cause.** The offer waits for the witnesses, which know nothing of the pin. `detourLocked` (`internal/source/goback.go`) then doesn't go back for a site that has a later tree.

**Script.** `e2e/bugs/pins/restore-passes-a-pin-that-is-heard-late.sh`. d25255d lists nothing again.

Open.
