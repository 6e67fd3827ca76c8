# A renewal during a rotation leaks a hold

Found by the tester of the source's machines. The site rotated while a renewing `hold` was on its way. That held a copy which had been released, and nothing released it again.

**Promise.** The source releases each snapshot when its last need ends.

**Cause.** `renew` didn't look, after the command, whether the name was still that snapshot's.

**Fix.** Every `hold` command is followed by that look (`directory/namesake.go`). What it may have hit is only recorded, and the next round releases it, so no adoption can lose its hold.
While a lost state may have held it for a job, it waits for `ReleaseStrays`.

ca881442 recorded only the name of an unfinished adoption. Unless that has a date, each match that isn't held is now released once, in the same way.

**Tests.** `TestARotationDuringARenewalLeaksNoHold`, `TestAnUnfinishedAdoptionWithOnlyANameLeaksNoHold` and `e2e/bugs/source-machines/renewal-during-a-rotation-leaks-a-hold.sh`.

Two rotations within one command could still leak the hold of the snapshot between.
