# The floor measures the mount points' disk

**Found by** the tester of the source. Script: `e2e/bugs/source/floor-measures-the-mount-points-disk.sh`.

Snapshots were mounts of their own, with mount points on a small system disk. Any real `free_floor` broke pinned holds.

**Cause.** That of [unmount-breaks-holds-for-the-floor](unmount-breaks-holds-for-the-floor.md).

**Fix.** Such a snapshot is asked itself, if it is a part of a writable file system, as a bind mount or a mounted subvolume is. A read-only file system says nothing of the pool that has it, so there is no figure.

**Test.** `TestTheDiskOfTheMountPointsIsNotMeasured`.

**Cost.** For block snapshots and images, `free_floor` and `hold_budget` do nothing, and `status` says so. That includes images which happen to lie on the mount points' disk.
