# An unmount breaks holds for the floor

**Found by** the tester of the source. Script: `e2e/bugs/source/unmount-breaks-holds-for-the-floor.sh`.

The copies' file system was unmounted for 20 s. The source broke a pinned hold for `free_floor`, though three times the floor was free.

**Cause.** The `directory` driver measured whatever was at the start of its pattern, which was then the disk under the mount point.

**Fix.** It measures the file system of its newest hold, and the same `statfs` must show that one's recorded id. Otherwise there is no figure, and the floor, the budget and the warnings wait.
With any driver, the floor passes over holds that are in doubt or on another file system, since breaking those frees nothing. btrfs and ZFS already measured what they had opened.

**Test.** `TestTheDiskUnderAnUnmountedFolderIsNotMeasured`.

**Cost.** A `statfs` for each hold at each measurement.
