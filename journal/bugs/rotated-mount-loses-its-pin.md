# A snapshot that moved to another mount point lost its pin

Found while fixing [unmounted-snapshot-is-released](unmounted-snapshot-is-released.md). Mounted block devices rotated from `hourly.0` to `hourly.1`, and the pinned job got `EIO`.

Snapshots of one device share every mark of identity, so the hold couldn't be followed, and what took its name ended it. A changed mount is now doubt. The driver walks each mounted match that could be
the snapshot, and follows the one that agrees with the manifest. Until then nothing is read from the newcomer. A renamed ZFS snapshot is followed by its inode number; its old name gives `ELOOP`, not `ENOENT`.

Tests: `directory.TestRotatedMountsAreFollowed`, `zfs.TestTheDirectoryDriverOutlivesAutomounts`. Cost: cold reads of a snapshot that is mounted again wait for one walk.

Script: `e2e/bugs/drivers/rotated-mount-loses-its-pin.sh`.
