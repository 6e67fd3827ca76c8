# `doctor` passes an unmounted `node.dir`

**Found by** the tester of the stores' fixes. It found nothing wrong where the store refused to start.

**Cause.** Only the start looked at [the disks' copies](unmounted-node-dir-is-written-below.md).

**Fix.** The check is one that both make.

**Tests.** `TestTheDisksRememberWhereNodeDirWasMounted`, and the script.

**Cost.** None. A node that is a catalog node too still makes its folders below the mount point before it refuses.
