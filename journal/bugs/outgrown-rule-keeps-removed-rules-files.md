# An outgrown rule protected more than its room

Found by the tester of the fixes to pins. Script: `e2e/bugs/keep/outgrown-rule-keeps-removed-rules-files.sh`.

Parts of its directory were kept and dropped in turn. All stayed protected, and the store shed root's kept files.

**The cause.** The first fix for outgrown rules left all of one in the index, so it covered any marked block that it matched. I had seen that, and wrongly judged it harmless.

**The fix.** Such a rule is counted again without the contents that are newer than the last snapshot in which it fitted. It covers only those, and only if they fit. The state records that snapshot for the next leader.

**The test.** `TestARuleThatOutgrowsItsRoomKeepsWhatItHadAndTakesNoOthers`.

**The cost.** A rule that outgrows its room by old files, as after a large move or a changed link, kept nothing, [until a later fix](moved-files-unkeep-a-rule.md).
