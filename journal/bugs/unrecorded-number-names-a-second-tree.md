# An unrecorded number names a second tree

Shown by the tester of suspected bugs. Numbers are offered while the second place fails, and [a restore then leaves no trace of them](../second-place.md#numbers-that-the-place-lacks). Stopping snapshots meanwhile would let one disk stop replication, and wouldn't help if the place is lost.

Open.
