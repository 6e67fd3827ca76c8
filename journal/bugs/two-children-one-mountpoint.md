# Jobs got the child that another mount covered

**Found by** a tester of the ZFS driver. Two children were mounted at one place. The source showed the later, and a view the earlier.

**Cause.** The tie was broken by name.

**Fix.** The survey now drops each mount that another covers, at the same place or above it, by the parent ids in the mount table. A covered child is left out, with a note.

**Test.** `TestCoveredChildrenAreLeftOut`, `TestTheMountOnTopIsInTheTree`, and `e2e/bugs/zfs/two-children-one-mountpoint.sh`.
