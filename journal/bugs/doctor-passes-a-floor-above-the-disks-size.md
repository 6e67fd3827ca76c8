# doctor passed a floor above the disk's size

Seen once by a tester of the operator's tools. It has no script.

With a `free_floor` that is larger than the file system, the source breaks its jobs' holds, and `doctor` said nothing.

**The cause.** Nothing compared the two.

**The fix.** `doctor` fails. It says nothing of a snapshot that is a read-only file system of its own, whose pool it can't see.

**The test.** `TestAFloorAboveTheDisksSizeIsAFailure`, for `btrfs` and `directory`. The check hasn't run on ZFS.
