# The catalog's copy made the site's writes fail

*Replaced by [second-place](../second-place.md).*

**Found by** CI. `e2e.TestPinsDoNotFillTheSourceByDefault` got `ENOSPC` for a snapshot, with over 128 MiB free. Ten at a time, it failed in 14 of 20 runs, sometimes in the site's own `open`. Without the copy it passed 5 of 5.

**Cause.** The copy is written when pins are evacuated, which is when the file system is nearly full. btrfs then allocated its last free space to chunks of data, which were only 54 to 58% used, and metadata couldn't grow.
The likely reason is that it keeps small extents in chunks of their own; that wasn't checked against the kernel's source.

**Fix.** On btrfs the source writes no copy unless four chunks' worth of space is unallocated (`btrfs/cramped.go`). `e2e.TestTheCatalogsCopyLeavesTheLastChunksToTheSite` shows it.

**Cost.** Such a source has no current copy, so its evacuated pins can end if both sites lose their catalogs. `status` has a note, and the README's known issues have the case.
