# The source destroyed a backup's snapshot

**Found by** a tester of the ZFS driver. `zfs send -p --holds` copied one of farsnap's snapshots within the pool. After the original's release and a restart, the source destroyed the copy.

**Cause.** A copy has the original's name, `guid` and tag. It was told apart only while the original was there.

**Fix.** Tags of version 2 have the snapshot's `createtxg`, which no copy in the pool can have. A tag of version 1 counts only on a snapshot with a local `farsnap:made-by` or, if followed, on the source's own dataset.
That also keeps a copy from coming back as the newest hold. The copied tag stays on the backup, as `--holds` asked. The cost is a new version of the tag, which earlier releases refuse.

**Test.** `TestACopiedTagIsNoHold`, and `e2e/bugs/zfs/destroys-backups-snapshot.sh`.
