# A joining reader stops new snapshots

Found by the tester of the source's machines. While the only reader made its first copy of the catalog, no snapshot was offered or taken, and `status` blamed the destination. ca881442 goes on.

**Promise.** Readers are added, or refilled, while replication goes on.

**Cause.** A reader with no tree at all reports `Follows`, so `AwaitReader` waits for its whole copy, though it serves no head that could be lost.

**Test.** `e2e/bugs/machines/joining-reader-stops-new-snapshots.sh`.

Open.
