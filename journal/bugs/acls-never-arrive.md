# Turning ACLs on brought none

**Found by** a tester of the ZFS driver. A dataset with ACLs was received where `acltype` was off, and then mended. Two snapshots later, a user still read a file that the source denied.

**Cause.** A diff reads only changed objects, and the property changes what every object answers without changing one. So does `xattr`.

**Fix.** Each member's tag has both settings. When they differ between two holds, all of the dataset's files are read again by handle, so contents stay hydrated. That costs about a scan of that dataset.
A tag of version 1 doesn't say, and counts as unchanged, so that an upgrade scans nothing. A site that changed either setting under the last release must run `farsnap verify --listing` once.

**Test.** `TestTurningOnACLsOrXattrsIsAChange`, and `e2e/bugs/zfs/acls-never-arrive.sh`.
