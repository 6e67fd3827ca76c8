# A rename hides a plain folder for one snapshot

Left by [an earlier fix](snapshot-just-after-a-rename-gives-errors.md). Script: `e2e/bugs/source/rename-hides-a-plain-folder-for-one-snapshot.sh`, which pauses the source to keep it from looking. It is open.

A folder above a nested mount that no snapshot has had is renamed, a plain one takes its name, and the site takes a snapshot within a second. The plain one gives `EIO` in that snapshot. No read is wrong.

**Cause.** The kernel reports no such rename, so until the source's next look the mount may have been at the old path. An error is the safe answer, since the other is an empty directory in place of a mount.

**Tried and undone.** The doubt ended if a mount of the same last name had come elsewhere, and the snapshot's directory had changed since the mount was last seen there.
The script held, but [a moved mount was empty in a copy](moved-mount-is-empty-in-a-copy.md), and on btrfs after a `chmod` between two mounts. That is worse than an error.
The ids in the table of mounts can't tell either, since the next mount gets the one that was freed.
