# `farsnap:exclude=false` leaves a ZFS child out

Found by the tester of the core. Script: `e2e/bugs/zfs/exclude-false-empties-a-child.sh`.

The operator sets `farsnap:exclude=false` to take a child back in, as `com.sun:auto-snapshot` is spelt. Jobs list an empty directory, with no error, and `status` has no problem. So do `no`, `0` and `OFF`, by the code.

**Promise.** A mounted child is in the tree unless it has `farsnap:exclude=on` (`docs/zfs.md`), which names no other value.

**Cause.** `excluded` in `internal/source/driver/zfs/layout.go` takes every value but `off` for `on`. ZFS checks no user property.

**Fix.** The usual spellings of on and off are read in any case. With another value the child gives errors, and `status` names it: neither showing nor hiding it would be safe.

**Test.** `TestOnlyAClearWordExcludesAChild`.
