# A refreservation hides a shortage

**Found by** a reading of the ZFS driver, and shown on OpenZFS 2.3.

The top dataset's `available` includes its unused `refreservation`, which no snapshot or child can use. So the pool could fill while the budget and `free_floor` saw room.

**Fix.** `roomOf` subtracts `usedbyrefreservation`.

**Test.** `TestARefreservationHidesNoShortage`.
