# A failed disk stops the other disks' recheck

**Found by** the tester of the stores' fixes. With one empty disk out, a store rechecked nothing on its sound one, and jobs kept reading a wrong block from there. Release ca881442 mends it.

**Promise.** One recheck mends wrong blocks, and a store goes on without a failed disk.

**Cause.** `recheckStretch` returns at once on `Unseen`. It could go through the disks in use, and leave the stretch due.

**Test.** `e2e/bugs/stores/failed-disk-stops-the-others-recheck.sh`.

Open.
