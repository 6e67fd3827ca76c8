# A renewal during a rotation leaks a hold

Found by the tester of the source's machines. The site rotated while a renewing `hold` was on its way. That held a copy which had been released, and nothing released it again.

**Promise.** The source releases each snapshot when its last need ends.

**Cause.** `HoldAgain` does not look, after the command, whether the name is still that snapshot's.

**Test.** `e2e/bugs/machines/renewal-during-a-rotation-leaks-a-hold.sh`.

Open.

The renewals stay, since they prevent a loss. Releasing whatever such a `hold` has hit could end the hold of a snapshot that is just being adopted.
