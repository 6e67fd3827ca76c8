# Contents that a worker cached while its disk wasn't mounted outlast `agent --stop --erase-cache`, if the disk came back while no agent ran, as at a reboot

**Found by** the tester of the clients. The erase said "Erased 0 B", and 4 MiB of a private file stayed on the system's disk.

**Promise.** `--erase-cache` erases the cache before a machine is given back. The folder below a late mount is emptied.

**Cause.** Only a porter that has the folder open notices a mount over it (`outOfReach` in `internal/reader/disk/label.go`). Neither `openFiles` nor `Erase` looks below a mount point, as a copy of the parent mount would let them.

**Script.** `e2e/bugs/reads/erase-misses-the-cache-below-a-mount.sh`.

**Fix.** `Erase` also looks below each mount on the way, through a copy of the mount above it.

**Test.** `TestEraseReachesBelowAMount`.

**Cost.** Nothing.
