# An unrecorded number names a second tree

**Shown by** the tester of suspected bugs. Script: `e2e/bugs/source/unrecorded-number-names-a-second-tree.sh`.

Numbers are offered while the second place fails, and [a restore then leaves no trace of them](../second-place.md#numbers-that-the-place-lacks). Stopping snapshots meanwhile would let one disk stop replication, and wouldn't help if the place is lost.

**What failed.** A build leapt by a million whenever the ledger might be a copy, as if that many numbers had been reserved. This script and [restore-with-a-lost-place-waits-for-a-copy](restore-with-a-lost-place-waits-for-a-copy.md) then held.
But the stores guard against going back by numbers alone. With the newest copy deleted in the second script, a job got version 2 after 3, where today it waits. That is worse, and takes a smaller disaster.

**Open.** A leap would be safe only if the witnesses kept the age of the head that was shown, which needs a new format and protocol.
