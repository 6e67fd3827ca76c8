# `doctor` passes an unmounted `node.dir`

**Found by** the tester of the stores' fixes. The store refused to start without that disk, and `doctor` called the directory ok. A node that is a catalog too makes `catalog`, `control` and `lock` below the mount point before it refuses.

**Promise.** `doctor` names a disk that is out.

**Cause.** `CheckDir` doesn't look at the other disks' copies of `disks.json`.

**Test.** `e2e/bugs/stores/doctor-passes-an-unmounted-node-dir.sh`.

Open.
