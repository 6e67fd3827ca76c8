# A child of an excluded dataset was open to all

**Found by** a tester of the ZFS driver. A private dataset was excluded, and one inside it put back. Any user could read that one in a view.

**Cause.** The way to it led through the bare mount point, or made-up directories, which have mode 755. The same went for a child inside any other file system.

**Fix.** The driver looks at the live directories on such a way. Unless all are open to everybody and have no ACL, the first is shown as root's, with mode 700, and `status` has a note. An excluded dataset that isn't mounted counts as closed.
The cost is that users whom the real directories would admit are refused too. Copying live modes and ACLs was rejected: they aren't from the snapshot's instant.

**Test.** `TestAnExcludedParentKeepsItsChildClosed`, `TestTheWayThroughWhatIsLeftOutOpensNothing`, and `e2e/bugs/zfs/excluded-parent-opens-child.sh`.
