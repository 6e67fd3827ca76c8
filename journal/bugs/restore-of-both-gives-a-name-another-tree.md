# A restore of both sites gives a live pin's name another tree

The source's list of names has since been replaced by [claims](../claims.md).

**Found by** a tester of the operator's tools. Script: `e2e/bugs/operator/restore-of-both-gives-a-name-another-tree.sh`.

One night's backups of `source.dir` and of three nodes with both roles are put back. A job that began after them is between two steps, and its worker stays up. The next step gets a newer tree under
the same name, with no message. If the source is only restarted, the step is refused. At d25255d the script gets no further than the restore, after which no job starts.

**Promise.** All workers of a job see one tree, and an ended name gives an error. For this fault, failures.md says only that pins come back or end.

**Cause.** The names that [the source knows](restore-gives-a-live-name-another-tree.md) are only in its ledger, in `source.dir`. What it keeps beside the holds (`mark` in `internal/source/own.go`) has its numbers, but no names.
An agent hands back only the pins that it has a view of.

**Fix.** The source copies each destination's named pins to `.farsnap-names.json`, in the place of the catalog's copy (`internal/source/keptnames.go`). After a start it adds them to the ledger's, until that destination has acted on them and listed its own.

**Rejected.** The list of destinations, which must fit one xattr or property. More ZFS properties: each change would go into the pool's history, which the driver reads and which would roll over sooner.

**Cost.** One more synced write for each change of the named pins, in the background. On ZFS the dataset `.farsnap-OWNER` now exists while there are named pins, and the file is written again after each snapshot, since `zfs receive -F` may destroy it. A site that is set up afresh under the same
name, for the same holds or copies, finds the earlier set-up's live names ended.

**What is left.** A source with no place for that copy has the names only in its ledger, so [agents remember them too](name-gets-another-tree-without-a-place-for-a-copy.md). It logs that if the place failed.

**Tests.** `TestALiveNameGetsNoSecondTreeAfterARestoreOfEverything` and `TestKeptNamesStayUntilTheirDestinationHasListedItsOwn`.
