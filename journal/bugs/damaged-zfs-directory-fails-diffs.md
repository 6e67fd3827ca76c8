# A damaged ZFS directory fails every diff

**Found by** reading the driver while fixing [damaged data blocks](bad-block-fails-diffs.md). With both copies of a new directory's block spoilt, no snapshot was published until that dataset was restored or excluded.

**Cause.** A diff must list each changed directory, and had no way to say that one can't be.

**Fix.** Names are emitted as they are read, so the diff that meets the damage only notes each such directory, and fails. The next tries those first, at least 10 s later. One that still fails is
[unlisted](unreadable-directory-stops-the-walk.md), and hides what is below it, child datasets too, as a mount point does. The catalog's index has every later diff try it again, even after a restart.

**Test.** `zfs.TestADamagedDirectoryFailsOnlyItself`, and `e2e/bugs/zfs/damaged-zfs-directory-fails-diffs.sh`.

**Cost.** One diff or scan is wasted. A damaged top directory still fails diffs. See also [damaged-zfs-objects-fail-diffs](damaged-zfs-objects-fail-diffs.md).
