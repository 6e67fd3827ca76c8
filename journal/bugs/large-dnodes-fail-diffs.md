# Large dnodes failed every diff

**Found by** a tester of the ZFS driver. After `dnodesize=auto`, new files took the numbers of deleted directories, and each diff failed with a stale handle.

**Cause.** ZFS's diff calls the further slots of a large dnode neither used nor free, so an old directory with such a number was never found to be gone.

**Fix.** Each range is widened to its blocks of 32 objects, which is what the manual already gave as the cost.

**Test.** `TestLargeDnodesCanCoverOldObjects`, and `e2e/bugs/zfs/large-dnodes-fail-diffs.sh`.
