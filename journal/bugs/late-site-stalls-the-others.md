# One destination's recovery stopped the others' cold reads

Found by a tester of the source's holds; K30. Script: `source-holds/late-site-stalls-the-others.sh`.

The catalog takes snapshots only in order, so making room for a late destination's older tree empties it. The source now takes a Pebble checkpoint first, and resolves
stubs against that until the recovery ends. Building the new catalog beside the old would have meant swapping it under the transfer and verify services.

Test: `TestASlowRecoveryDoesNotStopAnotherDestinationsReads`. Cost: `source.dir` holds two catalogs meanwhile. New snapshots still wait for the recovery.

Since [a catalog takes a tree at any free number](restore-passes-a-pin-that-is-heard-late.md), this recovery no longer empties it. The test waited for a report of an older newest snapshot,
which then showed only for an instant, and it often missed that. It now waits for the source's first bytes through the late destination's tunnel. It fails if the catalog is emptied with no checkpoint.
