# One start on another btrfs releases live holds

**Found by** a tester of the operator's tools. Script: `e2e/bugs/operator/start-on-another-btrfs-releases-live-holds.sh`.

`subvolume` is changed to a copy on another btrfs, as in a move to new disks, or another btrfs is mounted in its place. `doctor` passes. Running jobs get `EIO`, though the first btrfs still has their holds.
When the change is undone, the source deletes those holds, so the files are lost for good. That breaks PIN1 and B12, and the manual's rule that a hold which the source can't see stays.

**Cause.** `openDirs` (`internal/source/driver/btrfs/dirs.go`) skips the record of a directory on another file system, so its holds count as deleted, not as unseen. The destination moves the pins
to the new head, with their files lost, and nothing needs the old holds when they return.

The tester showed the same with one start under another driver.

**Fix.** `homes.json` records the driver and file system of each start (`internal/source/elsewhere.go`). A needed hold from another one is in doubt, like one that is unmounted, until it is back, unneeded or broken.

**Cost.** After a move for good, the cold reads of earlier pins wait where they failed, until `holds break`. `status` says so. A move at this release's very first start isn't noticed, since there is no record yet.

**Test.** `node.TestAHoldOnAnEarlierFileSystemIsOutOfSightAndNotGone`.

**What failed.** The first version brought back [old-images-release-pinned-snapshot](old-images-release-pinned-snapshot.md), as a run of all scripts showed. An image with a new id has the same holds, and their stand-ins made them pass for ones that this run had taken and never offered.
A stand-in now counts as not yet seen. That script is the test.
