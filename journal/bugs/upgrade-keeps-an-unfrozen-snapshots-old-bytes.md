# An upgrade keeps an unfrozen snapshot's old bytes

**Found by** the tester of the source's fixes. Script: `e2e/bugs/source/upgrade-keeps-an-unfrozen-snapshots-old-bytes.sh`.

If ca881442 has missed an overwrite in a block snapshot that was taken without a freeze, new jobs still read the old bytes after the upgrade, and `status` has no problem.

**Promise.** A read returns the bytes that the file held in that snapshot.

**Cause.** The file keeps its version, and a store that ca881442 made counts as rechecked (`internal/store/recheck.go`).

**Fix.** The record of the recheck has format 2, and one of format 1 makes all blocks due. So every upgraded site rechecks once, since a store doesn't know the source's driver.
New versions for those files would have been narrower, but pins would then have had to evacuate all that they reach.

**Test.** `TestARecheckThatAnEarlierReleaseEndedIsDueAgain`.
