# Deduplication can still spoil a file that only one hold has

Found while mending [the general case](dedupe-spoils-held-snapshot.md), which tells the cause and what was tried. Script: `source/dedupe-spoils-an-old-version.sh`.

Once the live file had changed in any way and no other hold had the version, the file gave `EIO`.

**The cause.** The live file counted as a witness only while it had the listed ctime.

**The fix.** It also vouches wherever its extents are from before the snapshot. Clones have old extents too, so the held file must have a hole where the live one has such an extent, which the same edit to both can't leave.
If those holes account for all the blocks that the file has lost since it was listed, its other holes are its own. Any other part gives an error.

**The test.** `btrfs.TestALiveFileThatHasChangedVouchesForItsOldParts`, which also tries edits to both files.

**The cost.** Opening such a file syncs the file system, and reads both lists of extents. Files with no live witness are the subject of [dedupe-of-both-files-spoils-the-held-one](dedupe-of-both-files-spoils-the-held-one.md).
