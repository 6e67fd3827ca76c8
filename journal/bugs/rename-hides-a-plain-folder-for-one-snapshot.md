# A rename hides a plain folder for one snapshot

Left by [an earlier fix](snapshot-just-after-a-rename-gives-errors.md). Script: `e2e/bugs/source/rename-hides-a-plain-folder-for-one-snapshot.sh`, which pauses the source to keep it from looking. It is open.

A folder above a nested mount that no snapshot has had is renamed, a plain one takes its name, and the site takes a snapshot within a second. The plain one gives `EIO` in that snapshot. No read is wrong.

**Cause.** The kernel reports no such rename, so until the source's next look the mount may have been at the old path. An error is the safe answer, since the other is an empty directory in place of a mount.

**Not tried.** The record of mounts could follow each one's id, and so learn that it is the mount which the snapshot has at the new path. All three drivers give only paths.
