# An id-mapped source gives other owners

Found by a tester of the operator's tools. The script is `e2e/bugs/source/id-mapped-source-gives-other-owners.sh`. Lines are those of d25255d.

**How it showed.** The source's btrfs is mounted with an id mapping, so a file of uid 1000 on the disk is uid 4320's, with mode 600. In a view it is uid 1000's.
That user reads it, and its owner can't. `doctor` passes, and `status` has no problem about it. It showed 2 of 2; the control, a plain bind mount, passed.

**The promise.** SEC5: users read only what the source's owners, modes and ACLs allow.

**The cause.** `internal/source/driver/btrfs/item.go:66` takes owners from the inode on the disk, and line 192 the ACLs. Nothing looks at the mount.

**The fix.** The btrfs driver refuses an id-mapped mount, at its start, in `doctor` and before each snapshot. The script is the test.
