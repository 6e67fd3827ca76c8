# A stale witness hid a backup from the last second

Left by [the fix for restores in place](stale-witness-hides-a-restore-in-place.md). Script: `e2e/bugs/pins/stale-witness-hides-a-last-second-backup.sh`.

A catalog node is backed up, confirms a change to a name, and dies, all within a second. The backup is written over its files, one witness is stale and the others are wiped. The change was then undone.

**The cause.** `mark.json` was replaced up to a second after a change, so that backup had the last mark. So did one that copied the log first and the mark later, which is what the script stages.

**The fix.** Whatever waits for the witnesses now also waits until most catalog nodes have replaced their marks. A mark names an entry that the log had, so a shorter log shows too.
A full disk must not stop new names or `unpin`, so a mark that can't be replaced is renamed, and the directory counts as restored until there is a new one.

**The tests.** `TestANameIsConfirmedOnlyAfterTheMarkHasChanged`, `TestMostNodesHaveNewMarksWhenMarkReturns`, `TestALogThatIsOlderThanItsMarkShows`, `TestAFullDiskStopsNoMarkAndHidesNoRestore`.

**The cost.** Two syncs on each catalog node for each round of new names or heads, while the witnesses do theirs. A blackout that finds the nodes' disks full and costs half of the witnesses needs claims.
