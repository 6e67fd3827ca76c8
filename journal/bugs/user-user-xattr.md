# One xattr from OpenZFS 2.1 failed every diff on 2.3

**Found by** a tester of the ZFS driver. A user had set `user.user.comment` on 2.1. 2.3 lists that name, and answers `EINVAL` for its value.

**Cause.** Any value that couldn't be read failed the snapshot.

**Fix.** That file's xattrs count as omitted, but for those that decide permissions, and `status` names it.

**Test.** `TestAnXattrThatIsListedButRefusedIsOmitted`, and `e2e/bugs/zfs/user-user-xattr.sh`.
