# A restore of an upgraded place ended a pause

**Found by** the tester of the source's fixes. Script: `e2e/bugs/source-machines/upgraded-place-ends-a-pause.sh`.

A site's last `resume` was under cbeea918. After the upgrade `source.catalog_copy` is backed up, the operator pauses, and that place is restored. The pause ends, which breaks JOB14 and OPS14.

**Cause.** `inherit` in `internal/source/pause.go` lets a record without `decided` win, and never gives it one. So every backup has such a record until the next `pause` or `resume`. Dating it at the first start would cover the backups since the upgrade.

It is a gap in ca6989c7. cbeea918 ends the pause after any such restore.

**Fix.** A taker dates such a record at its start. A backup from before the upgrade still wins.

**Test.** `TestAPauseOutlastsARestoreOfThePlace`.

**Cost.** Two small writes at a taker's first start after the upgrade.
