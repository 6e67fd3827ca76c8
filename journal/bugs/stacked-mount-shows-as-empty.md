# On ZFS, a mount on top of another shows as an empty directory

Found by the tester of the core. Script: `e2e/bugs/zfs/stacked-mount-shows-as-empty.sh`.

A file system in the tree is mounted on top of another mount, as an automount is, or on top of a child. Jobs list an empty directory there, with no error, and `status` has no problem.

**Promise.** A nested mount gives `EIO`, and `status` names it (`docs/drivers.md`).

**Cause.** `visible` in `internal/source/driver/zfs/mounted.go` drops the lower mount. The upper one has that as its parent, and not the dataset, so `findForeignBelow` in `gaps.go` finds neither.

**Fix.** A mount on top of others counts as being on the file system under the lowest.

**Test.** `TestAMountIsForeignWhateverIsUnderIt`.
