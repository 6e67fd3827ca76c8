# A failing second place loses an evacuated pin

Found by the tester of suspected bugs. The place turned read-only, the hold went all the same, and a loss of both catalogs ended the pin.

**Cause.** A hold waited only for a copy that had not failed.

**Fix.** It waits until the file system or a quota is within 5% or ten minutes of being full, or of the floor, or btrfs has too little unallocated space for the copy.

**Test.** `TestAHoldAwaitsAFailingBackupUntilSpaceIsShort`. `put-off-rescue-without-a-copy.sh` and `full-dir-stops-evacuation.sh` need such a release, so they now fill their sources first.

**Cost.** Holds can exceed the budget while the place fails. A source that is that short of space still gives up the last copy of the tree.
