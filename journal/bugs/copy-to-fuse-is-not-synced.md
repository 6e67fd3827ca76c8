# A copy to FUSE or SMB wasn't synced

- **Found by** a reading of the code.
- **How it showed.** The layer went while the server had the writes only in memory.
- **Cause.** `syncfs` tells such a server nothing.
- **Fix.** There, each file and directory is synced.
- **Test.** `TestKeptWrites`.
- **Cost.** An `fsync` for each file, on all but ext4, XFS, btrfs, Ceph and NFS.
