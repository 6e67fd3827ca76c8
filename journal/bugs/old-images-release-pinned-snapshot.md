# An old image of the btrfs passed for the present one

Found by a tester of the source's holds; K14. Script: `source-holds/old-images-release-pinned-snapshot.sh`.

The mark that says which holds were never offered was trusted for a whole boot, and an image can be put back without a reboot. It is now tied to the inode number of the
file system's directory in sysfs, which is made at each fresh mount. A mount id wouldn't do: it differs at each start of a service with a private namespace, and old kernels reuse it.

Test: `TestOffersAreRememberedUntilAnUnmount`.
It replaces `TestOffersAreRememberedUntilAReboot`; a tester who didn't write it found every assertion kept, and a real remount added.
