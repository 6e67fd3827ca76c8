# A btrfs snapshot recalls NFS delegations

**Found by** a reading of the kernel's source.

The wait for a file's writers could wait for an NFS client that is down. It wasn't seen with a real client.

**Cause.** It took the inode's lock with a `removexattr` that got as far as breaking delegations.

**Fix.** It sets `CAP_SYS_ADMIN` aside, so that the kernel refuses under the lock, before that. On a read-only mount it still opens the file, which may wait for a lease.

**Test.** `TestTakingALockGetsNoFurtherThanTheCheckOfPermissions`.
