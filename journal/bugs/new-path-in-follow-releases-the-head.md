# A new path in `follow` releases the head

**Found by** the tester of the operator's tools. Script: `e2e/bugs/source/new-path-in-follow-releases-the-head.sh`.

`follow` got another path to the same snapshots, and the newest was adopted again. The release of its first adoption ended the site's hold, and a job lost its files.

**Cause.** Two holds counted as one snapshot only if they had one path.

**Fix.** After a release, the source holds again any snapshot with the same identity. It notes first that it must, in case it dies between the two.
Leaving out the release would leak a hold where the site keeps those by path.

**Test.** `TestAReleaseEndsNoHoldOnTheSameSnapshotByAnotherPath`.
