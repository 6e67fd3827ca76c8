# A full disk is called damaged

**Found by** a tester of the stores, as a lead. It was shown in a test, and not on the built program.

A store whose file system filled said that it had "found damage on its disk" until the next `verify`, and advised replacing the disk. That breaks `true-status`.

**Cause.** An index that can't be written is made again, and `rebuildIndex` in `internal/store/disk/recover.go` counted each time as damage.

**Fix.** Only a failed checksum, a missing file or an I/O error counts. While the index is in memory, `status` says so, with the remedy for a full disk.

**Test.** `disk.TestDiskThatTakesNoWritesStillOpensAndReads` now requires that no damage is counted.
