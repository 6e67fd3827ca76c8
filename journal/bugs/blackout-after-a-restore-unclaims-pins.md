# A blackout after a restore unclaimed the pins again

**The problem.** A name was ended and made again after a backup, and all nodes were restored. The agent remembered the lost pin, and the restored one had its name, so
`closeLostName` noted a promise and closed nothing. The agent repeats its names in each epoch, and no lineage ever covers a lost revision. So each later blackout
began another [amnesia](../claims.md).

**The fix.** An amnesia doubts all that came before its epoch, so a lost revision from before it is no news (`isNewLoss`). That holds for the source's word as for an agent's.
It is asked when a promise is noted, so that names don't wait, and again when it is judged, since restored catalog nodes may learn of the amnesia from the stores in between.
`TestALossBeginsOnlyOneAmnesia` failed in both cases.

**A second restore** is still caught. A backup from before the amnesia lacks its record, and one from after it loses only later revisions.

**Rejected.** Recording the lost pin under its name would mend one path, and an agent that was off until the next epoch would still begin an amnesia. Keeping the highest broken
promise has the same gap, and needs a new field.

**Left.** Revisions rise across a restore of everything only by the clock. If that was also put back to before the lost revision, the loss still looks new, and a later
blackout may ask for claims again. That was [fixed later](loss-from-the-future-unclaims-pins-again.md).
