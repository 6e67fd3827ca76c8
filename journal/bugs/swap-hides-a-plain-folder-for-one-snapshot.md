# A swap of folders hides a plain one for one snapshot

Left by [an earlier fix](rename-hides-a-plain-folder-for-one-snapshot.md). Script: `e2e/bugs/source/swap-hides-a-plain-folder-for-one-snapshot.sh`. It is open.

A folder above a nested mount that no snapshot has had is renamed, an older plain one is renamed into its place, and the site takes a snapshot within a second.
The plain directory at the mount's old path gives `EIO` in that snapshot. No read is wrong.

**Cause.** Until the source's next look the mount may have been at the old path. The earlier fix goes by that directory's ctime, which a rename above it doesn't change.

**Tried.** Without the look at the ctime, the script holds. But a mount that goes just after a snapshot, as another of that name comes elsewhere, then shows as an empty directory, which is worse.
The case "moved off its directory" of `TestANewDirectoryWhereANewMountWasRenamedAwayIsNoGap` shows that. The ids in the table of mounts can't tell the two apart, since the next mount gets the one that was freed.
