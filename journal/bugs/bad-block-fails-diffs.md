# One damaged block failed every diff

**Found by** a tester of the ZFS driver. One block of a file that had been written in place was damaged, and no other change arrived.

**Cause.** The send stream that tells which files were written ends at a damaged block, whichever file has it.

**Fix.** The stream starts again at the next object that is wanted. If it fails at the object that it started with, that file counts as written. A damaged xattr value is omitted.

Damage to a directory or a block of objects, of which ZFS keeps two copies, still fails the diffs that need it. Showing that directory as unreadable was considered and not built:
the catalog has no index of such directories, so nothing would read it again, and a passing error would become a lasting one.

**Test.** `TestADamagedBlockCostsOnlyItsFile`, `TestADamagedXattrCostsOnlyItsFile`, and `e2e/bugs/zfs/bad-block-fails-diffs.sh`.
