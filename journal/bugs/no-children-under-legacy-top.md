# Under a legacy top, children's mount points were ignored

**Found by** a tester of the ZFS driver. With `mountpoint=legacy` on the top, children that mount nowhere or elsewhere were in the tree, and an unmounted one was in the wrong place.

**Cause.** If the top's property was no path, every child was placed by its name.

**Fix.** The base is now where the top is mounted. Only a child that is `legacy`, or is `none` like all above it, goes by name. If the top is neither mounted nor has a path, as on a standby,
a child with a path stays where the last hold had it, and is otherwise left out with a note. `TestArrange` had expected the old placement of such a child, and now expects none.

**Test.** `TestATopWithNoMountPointChangesNoChildsPlace`, and `e2e/bugs/zfs/no-children-under-legacy-top.sh`.
