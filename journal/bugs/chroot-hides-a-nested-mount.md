# A source in a chroot overlooks the mounts in its tree

Found by the tester of the core. Script: `e2e/bugs/source-answers/chroot-hides-a-nested-mount.sh`.

The source runs in a chroot whose top is a plain directory of the file system that has the tree. A directory on which another file system is mounted lists as empty, with no error, and `status` has no problem.

**Promise.** A nested mount gives `EIO`, and `status` names it (`docs/drivers.md`).

**Cause.** `MountPointsIn` in `internal/source/driver/gaps.go` answers with no mounts and no error if the mount table lacks the mount of the tree itself. The nested mount is in that table, with that one as its parent.

**Fix.** The mount that the chroot is in is added to the table. Test: `TestMountsAreFoundInAChroot`.
