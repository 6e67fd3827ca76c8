# The directory driver adopted nothing under `.zfs`

**Found by** the ZFS tests, while the `directory` driver was learning to tell an unmounted snapshot from a deleted one. Each adoption failed with `EIO`.

**Cause.** The driver now asks `statfs` of each directory on the way to a snapshot, and ZFS refuses that in `.zfs` and `.zfs/snapshot`.

**Fix.** For those two it asks the dataset above them.

**Test.** `TestTheDirectoryDriverOutlivesAutomounts`.
