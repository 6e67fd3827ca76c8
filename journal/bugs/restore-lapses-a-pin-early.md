# A restore lapses a pin early

A tester of the core found it by reading. The catalog nodes are backed up while a named pin is idle. A job uses the pin afterwards, and the nodes are then restored, with every store sound.
The pin has the age that it had in the backup, and lapses early: in `e2e/bugs/recovery/restore-lapses-a-pin-early.sh`, 26 s after that job, with a lifetime of 60 s. d25255d does the same. After a plain restart it stays.
With the defaults, a pin that a nightly job joins, and a backup from 23 hours after a run, the pin ends one hour after the restore. Its name then gives an error, and its tree is released.

It breaks the promises that a restore loses no pin, and that a pin lapses only after a whole lifetime without a renewal. A view whose agent is down or cut off meanwhile would get `ESTALE` too.

**Cause.** The stores' copies have no renewals, and pins went on ageing from the backup's stamps.

**Fix.** No pin counts as idle before a restore was last shown, or while the witnesses are yet to be heard (`lostUntil`). That holds for lapsing, `unpin --unrenewed` and `pins`.

**Cost.** After a restore, an unused pin lasts up to one lifetime longer. The source releases nothing in that time anyway.

**Test.** `TestAfterARestoreEachPinHasAWholeLifetime`, and that script.
