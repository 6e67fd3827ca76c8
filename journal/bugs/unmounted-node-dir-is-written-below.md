# An unmounted `node.dir` is written below

**Found by** the tester of the stores. With `node.dir` among `dirs` and not mounted, the store filled the file system below.

**Cause.** The record of the mount points was on that disk alone.

**Fix.** Each disk has a copy. The store doesn't start without the disk of `node.dir`, which has the rest of its state too.

**Tests.** `TestTheDisksRememberWhereNodeDirWasMounted`, and the script.

**Cost.** Its other disks wait until one is mounted there. A store whose `node.dir` isn't among several `dirs` still can't tell.
