# The btrfs driver kept a deleted directory open

Found by a tester of the source's holds. Script: `source-holds/holds-dir-deleted.sh`.

Once the snapshots directory was deleted, every snapshot failed until a restart. A listing that finds it deleted now makes it again, with its lock and its list of destinations.

Test: `TestADeletedSnapshotsDirectoryIsMadeAgain`.
