# A new dataset with an old name took another source's holds

**Found by** a tester of the ZFS driver. A source's dataset was renamed, and another source started on a new one with the old name. It destroyed the first's snapshots.

**Cause.** A dataset with no owner got the hash of its name, and the driver takes its owner's holds from the whole pool.

**Fix.** A new owner is a hash of the [deployment](second-source-destroys-pinned-snapshots.md) and the name. So a source whose own dataset is replaced still finds its holds in the old one, and no other does.
The old hash is used only if the dataset itself has holds under it.

**Test.** `TestAReusedNameTakesNoHolds`, and `e2e/bugs/zfs/reused-name-takes-holds.sh`.
