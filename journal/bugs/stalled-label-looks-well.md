# A stalled label looks well, and loses an expiring pin

**Found by** the tester of the core. Scripts: `e2e/bugs/stores/stalled-label-looks-well.sh` and `e2e/bugs/source/stalled-disk-loses-an-expiring-pin.sh`.
A store's only disk stalled while hydrated files were evacuated. `status` had no problem, each batch of the move waited 20 s for that store, and a pin under `kept_for` lost its files.

**Cause.** Without `dirs`, only batches of frames were timed. A label that hung held the lock that all later ones need.

**Fix.** A store's only disk has all of its operations timed, as each of several has. After 6 s it refuses labels and writes, and `status` names it.

**Test.** `TestAStoreWhoseLabelStallsSaysSoAndRefusesTheNext`.

**Cost.** A lock and a list entry for each operation on the disk, which wasn't measured. The calls that came before the 6 s still wait their 20 s.
