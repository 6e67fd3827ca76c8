# `evict` followed links in globs

**Found by** a tester of Slurm and warming. `evict 'old-run/*'` dropped files that lay elsewhere.

**Cause.** The matcher followed every link, whatever the verb.

**Fix.** For `evict` it follows none once a name has been taken for a pattern. It cost nothing.

**Test.** `TestWarmNeverTakesOnePathForAnother`, and `e2e/bugs/slurm/evict-follows-links-in-globs.sh`.
