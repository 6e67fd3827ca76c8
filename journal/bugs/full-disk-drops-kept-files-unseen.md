# A full disk drops kept files unseen

**Found by** the tester of the pins. After 10 s on a full file system, kept files were cold until the daily check, and their rule said `kept`.

**Cause.** Marked blocks that couldn't be moved were dropped without being counted.

**Fix.** They count as shed, like those that can't be read. While a store has shed some that haven't been fetched again, no rule says `kept`.

**Tests.** `TestMarkedBlocksThatAFullFileSystemCostsCountAsShed`, and the script.

**Cost.** The leader doesn't know whose files were shed, so all rules are `failing` meanwhile.
