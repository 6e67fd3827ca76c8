# A followed ZFS snapshot is refused because the source's own dataset went

**Found by** a tester of the ZFS driver, and again by a fixer, in one run of `e2e/bugs/zfs/receive-destroys-the-catalogs-copy.sh`: "the child recv-409-1 was destroyed after tank/data@s3". Replication waited for the site's next snapshot.

**Cause.** In an encrypted tree, `.farsnap-OWNER` is a child. The driver refuses a snapshot after which a child was renamed or destroyed, and knows an excluded child only while it exists. The source destroys that dataset when it is empty,
and `zfs receive -F` does so too, after a rename if it is busy. [Keeping the names of pins there](restore-of-both-gives-a-name-another-tree.md) would have made both common.

**Fix.** The review of the pool's history (`zfs/since.go`) passes over that dataset, under any later name, and over the end of a child that a receive had set aside before the snapshot came.

**Tests.** `zfs.TestFollowingIgnoresWhatBecomesOfAShelter` and `zfs.TestAChildThatAReceiveHasSetAsideIsInNoSnapshot`.
