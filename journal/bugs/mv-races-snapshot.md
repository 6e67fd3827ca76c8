# A rename during a snapshot gave a tree with both names

**Found by** a tester of the ZFS driver. A user renamed a directory above a child's mount point, and back, every 0.2 s. A view had an empty mount point under one name, and the child under the other.

**Cause.** The driver compared the layouts before and after the snapshot, which misses a move there and back.

**Fix.** A mount point can't be renamed, so the directory that has it stays the same. The driver takes that directory's handle from the live tree, checked by the mount's id, and finds its path in the parent's snapshot.
Nothing is retried for a move, so a user who keeps renaming doesn't stop snapshots; if no live path can be followed, the handle from the last snapshot serves. The same code places the children of a followed snapshot.
A mount point at the top of its parent needs none of this. The others cost one look-up of their path in each tree.

**Test.** `TestAChildIsWhereItsMountPointWasAtTheInstant`, `TestFollowingFindsMountPointsThatWereMoved`, and `e2e/bugs/zfs/mv-races-snapshot.sh`.
