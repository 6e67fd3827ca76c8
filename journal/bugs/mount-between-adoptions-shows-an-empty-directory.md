# A mount between adoptions shows an empty directory

**Found in** a reading of the fixes. Script: `e2e/bugs/source/mount-between-adoptions-shows-an-empty-directory.sh`.

**Cause.** The fix of [late-unmount-shows-an-empty-directory](late-unmount-shows-an-empty-directory.md) knew only the mounts that some adoption had seen.

**Fix.** The source wakes at each change of the table of mounts, and notes every mount point in the tree by its path. One that went after the site's snapshot is looked up in that snapshot, with any of the three drivers.

**What failed.** The script's mount lasted only as long as `btrfs subvolume snapshot`, and at a load of 400 the source missed it four times of four. It now lasts 10 s, and [a mount that the source can't see](unseen-mount-shows-an-empty-directory.md) has a script of its own.

**Tests.** `TestAMountThatNoAdoptionSawIsAGap`, and for the drivers `TestMountPointsAreGaps`, `TestGapsAreTheFilesThatMountsCover` and the script.

**Cost.** Where the file system doesn't say when it took a snapshot, a mount that came and went between a snapshot and its adoption gives errors in that snapshot.
