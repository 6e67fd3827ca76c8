# An old state releases a rotated name

**Found by** the tester of the operator's tools. Script: `e2e/bugs/source/old-state-releases-a-rotated-name.sh`.

`source.dir` and `catalog_copy` were restored from one backup while the link was down. They had a hold on a snapshot that was gone, and the source released its name, which a job's snapshot now had.

**Cause.** Only the holds on record could stop a release, and the record was old.

**Fix.** While another snapshot has a gone one's name, its release waits until every destination has listed its pins. Only the name that is about to be held doesn't wait.
The job's snapshot was then still lost, since a hold that is on no record was sought only under the name that its UUID is made from. It is now also sought among those that rotated from there.

**Tests.** `TestAGoneHoldsNameIsReleasedOnlyOnceAllHoldsAreKnown`, `TestARotatedCopyIsFoundThoughNoRecordHasIt`.
