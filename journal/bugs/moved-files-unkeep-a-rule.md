# A move or a changed link cost a rule all of its files

**Found** as the cost of [an earlier fix](outgrown-rule-keeps-removed-rules-files.md). After a large directory was moved into a kept one, `evict` dropped all that the rule had.

**Cause.** An outgrown rule left out only the files with newer versions. Moved ones are as old as its own, so it still didn't fit, and was forgotten.

**Fix.** It notes the names that have come since it last fitted. If leaving out new versions isn't enough, it leaves those out too.

**Tests.** `TestARuleThatOutgrowsItsRoomByAMoveKeepsWhatItHad`, and the script.

**Cost.** A field of `Rule`. The leader records 32 names for the next; [more have a later fix](many-moved-files-unkeep-a-rule.md). A rule still keeps nothing if it outgrows its room
because a `chmod` has opened old files to it.
