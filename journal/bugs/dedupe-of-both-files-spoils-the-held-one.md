# Deduplication spoiled a held file that had no witness left

**Found by** the fixer of the drivers, as what remained of [dedupe-spoils-an-old-version](dedupe-spoils-an-old-version.md). A hole replaced thousands of extents in a held file, which set its ctime. If the live file was
deduplicated too, overwritten or deleted, the held one gave `EIO`.

**Cause.** The old extents are then freed, and the disk is as if root had unlocked the snapshot and punched the same hole. Only a record from before can tell.

**Fix.** The record is checksums (`btrfs/sums.go`), of the few files that are at risk. The kernel deduplicates 16 MiB at a time, and sets the ctime only if one hole uses up its reserve of tree blocks. That takes many leaves
of extents, all zeros, within 16 MiB. A listing looks for such a run, and reads that file into a checksum for each 256 KiB. Once the ctime has changed, a block is served only if it has its checksum, so an edit still gives an error.
Without checksums, as when the disk was full or d25255d listed the hold, the live file is the witness as before.

| Rejected | Why |
|---|---|
| A second snapshot of each hold | A deduplicator finds that one too |
| A received UUID, which `btrfs property set -f` clears | The ioctl unlocks a snapshot without clearing it |
| An immutable reflink of each such file | It keeps the space that deduplication should free, and the operator couldn't delete it with `rm` |

**Cost.** For each changed file of over 1 MiB, a listing reads the extent items [near the change](fragmented-file-is-sampled-at-each-change.md), and 4 KiB for each 256 extents where they are dense. A file at risk is read in full at each change, and the snapshot waits for that.
The first diff after the upgrade passes over all inodes once.

**Test.** `btrfs.TestADeduplicatedFileNeedsNoLiveWitness`, `TestAFileThatAnEarlierReleaseListedGetsChecksums`, and `e2e/bugs/source/dedupe-of-both-files-spoils-the-held-one.sh`.
