# A deposed taker spoils the catalog's copy

Found by the tester of suspected bugs. A taker that was paused while saving woke after a handover, and deleted files of the new copy.

**Cause.** Only the copy of the holds was fenced.

**Fix.** Files are replaced and deleted by a rename through a directory that the successor removes.

**Test.** `TestADeposedTakerLeavesItsSuccessorsCopyOfTheCatalog`.

**Cost.** One more rename for each such file.
