# A store that is down drops a whole pin

**Found by** the tester of the fixes to evacuation. Script: `e2e/bugs/source/down-store-drops-a-whole-pin.sh`.

The stores had all of a pin on an expiring head, twice. One was down when the next snapshot came, and the others lacked room to stand in. All copies were freed, and the job later got `EIO`.

**Cause.** Abandoning the move to the new head also abandoned the whole move before it, against [the rule](../room-for-evacuation.md) that what is whole stays.

**Fix.** Such a pin abandons only the later move.

**Test.** `TestAWholeMoveIsGivenUpOnceItsPinHasALaterHold`.

**Cost.** A pin whose user has no room even for the later move's labels keeps all of its files on the stores until there is some.
