# A mount from before a start shows as empty

**Found by** the tester of the source's fixes. Script: `e2e/bugs/zfs/mount-from-before-a-start-shows-as-empty.sh`.

It is [mount-between-adoptions-shows-an-empty-directory](mount-between-adoptions-shows-an-empty-directory.md) on ZFS, after a restart.

**Cause.** `MountPoints` learnt where the tree is only from an adoption of the same run.

**Fix.** It takes every mount of the top dataset from the table.

**Test.** `TestGapsAreTheFilesThatMountsCover`.
