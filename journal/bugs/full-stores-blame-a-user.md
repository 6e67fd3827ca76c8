# Full stores blame a user's share

**Found by** `TestKeepRefusesPastItsShare`, once, under load. An evacuation that fitted nowhere was refused for its user's share.

**Cause.** By the code, since it wasn't repeated: a store whose call comes late already has a few blocks, which the other had it fetch. Those alone pass the user's share and not the store's, and any such refusal outranked the other's.

**Fix.** The user is blamed only if the stores that aren't full would be enough.

**Tests.** `TestTheUserIsBlamedOnlyIfEnoughStoresHaveRoom`.

**Cost.** None.
