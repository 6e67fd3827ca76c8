# A new hard link counted twice

Found by the tester of the fixes to pins. Script: `e2e/bugs/keep/new-hard-link-counts-twice.sh`.

A kept file got a second name in its directory, which sorted before the first.

**The cause.** Taking the first name's old entry out of the count forgot the second name.

**The fix.** An entry that had one name forgets none.

**The test.** `TestAFilesSecondNameCountsNothingWhicheverComesFirst`.

**The cost.** None.
