# After a move of the subvolume, files at risk have no checksums

Found by a tester of the drivers. Script: `e2e/bugs/drivers/moved-subvolume-loses-its-checksums.sh`.

A file with a dense run of extents of zeros has checksums beside each hold. The subvolume is renamed, so new holds go to another directory. The log warns once of an
"invalid cross-device link", and no later hold has the checksums until the file changes. Deduplicating the live and the held file then gives a pinned job `EIO`.

**The promise.** BTRFS7 and PIN1.

**The cause.** `finish` (`internal/source/driver/btrfs/sums.go:248`) carries checksums over by a hard link, which can't cross from one snapshots directory to another, since each is a subvolume.
It doesn't then make them again, and the survey of the new directory skips those files (line 232). d25255d has no checksums, and gives `EIO` without the move too.

**The fix.** Checksums that can't be linked are copied. The script is the only test.
