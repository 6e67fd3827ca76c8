# A leader with a full disk kept the lead

Found by a tester of the catalog nodes. Script: `e2e/bugs/catalog/leaders-full-disk-stops-replication.sh`.

With 8 MiB free on the leader, the head didn't move in 60 s. The cause and the fix are those of
[leader-cut-from-the-source-stops-replication](leader-cut-from-the-source-stops-replication.md). The test is `TestALeaderWhoseDiskFailsTransfersGivesWay`.

The tester also saw a node fail 17 starts in a row, because its own scratch tables had filled the disk, and Pebble opened before they were removed. They now go first,
under Pebble's lock (`TestACatalogOpensOnADiskThatItsScratchFilesFilled`). A transfer too large for every node would also have left none with room for etcd, so one
of over 4 MiB stops at 64 MiB free (`TestALargeTransferLeavesRoomOnTheDisk`). The last step of a transfer, which sorts and ingests, isn't held to that.
