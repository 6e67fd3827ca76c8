# A damaged ZFS directory fails every diff (open)

**Found by** reading the driver while fixing [damaged data blocks](bad-block-fails-diffs.md). With both copies of a new directory's block spoilt, no snapshot is published until that dataset is restored or excluded.
`status` gives the error. Jobs keep the last good tree, and nothing is lost.

**Cause.** A diff must list each changed directory, and has no way to say that one can't be.

**Not fixed.** The directory could be shown as unreadable, as a locked child is. But the catalog has no index of such directories, so no later diff would read it again,
and a passing error would give `EIO` until the directory next changed. That index comes first.

**Test.** `e2e/bugs/remaining/damaged-zfs-directory-fails-diffs.sh`, which is expected to fail.
