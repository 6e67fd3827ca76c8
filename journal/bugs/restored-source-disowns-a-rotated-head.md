# A restored source disowns a rotated head

**Found by** the tester of the source's fixes. Script: `e2e/bugs/source/restored-source-disowns-a-rotated-head.sh`.

`source.dir` and the second place were restored together, and the names rotated. Replication stopped until a `takeover`.

**Cause.** The source knew a head that was on no record only under its first name.

**Fix.** It also looks among [the rotated names](old-state-releases-a-rotated-name.md).

**Test.** `TestARotatedCopyIsFoundThoughNoRecordHasIt`.
