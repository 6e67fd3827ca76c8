# A rename hid a plain folder for one snapshot

Left by [an earlier fix](snapshot-just-after-a-rename-gives-errors.md). Script: `e2e/bugs/source/rename-hides-a-plain-folder-for-one-snapshot.sh`, which pauses the source to keep it from looking.

A folder above a nested mount that no snapshot had had was renamed, a plain one was made under its name, and the site took a snapshot within a second. The plain one gave `EIO` in that snapshot.

**Cause.** The kernel reports no such rename, so until the source's next look the mount may have been at the old path. An error is the safe answer, since the other is an empty directory in place of a mount.

**Fix.** That doubt ends if both of these hold. A mount of the same last name came elsewhere between the same two looks, and is a gap now.
And the snapshot's directory at the old path has changed since the mount was last seen there, which one under a mount doesn't.

**Tests.** The script, and `TestANewDirectoryWhereANewMountWasRenamedAwayIsNoGap`.

**Cost.** A directory under a mount that is changed by another way, such as over NFS, in the second in which that mount gives way to one of the same name, shows as the snapshot has it.

**Left.** [A folder that was made beforehand](swap-hides-a-plain-folder-for-one-snapshot.md).
