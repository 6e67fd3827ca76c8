# After a rollback the source took a stand-in for its directory

Found by a tester of the source's answers. Script: `source-answers/rollback-stops-the-source.sh`.

Where the subvolume is the mount point, the holds are in a nested subvolume, which a snapshot shows as an empty stand-in. After a rollback the driver's ioctls failed on that.
It now removes the stand-in and makes the directory again. The old holds are [found by handle](moved-subvolume-loses-holds.md), so pins outlast the rollback.

Test: `TestARollbackOfAMountPointKeepsItsHolds`.
