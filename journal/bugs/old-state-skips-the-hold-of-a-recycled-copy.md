# An old state skips the hold of a recycled copy

**Found by** the tester of the operator's tools. Script: `e2e/bugs/source/old-state-skips-the-hold-of-a-recycled-copy.sh`.

`source.dir` was restored from a backup, and had a hold on a directory that the site had since used for a new copy. The source adopted that without running `hold`, and a job lost it.

**Cause.** Any hold on the same directory counted as the site's.

**Fix.** It counts only if it has the same age too. Otherwise `hold` is run, and may fail as on any snapshot that is held.

**Test.** `TestARecycledCopyIsHeldThoughAnOldRecordHasIt`.
