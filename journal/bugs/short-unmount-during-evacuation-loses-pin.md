# A short unmount during an evacuation lost the pin

Found by a tester of the source's holds. Script: `e2e/bugs/source-holds/short-unmount-during-evacuation-loses-pin.sh`.

The source's file system was away for 10 s while an evacuated pin moved. The pin moved without its blocks, and the source then released their only copy.

**Cause.** The source called an unmounted snapshot gone, and a pin that had moved before believed the first "gone".

**Fix.** The source now waits in doubt. As a second guard, a move that finds blocks lost waits for the source's verdict on the old hold, and ships them again if that is intact.

**Shown by** `evacuate.TestBlocksThatWereOutOfSightAreKeptBeforeTheirHoldGoes`.
