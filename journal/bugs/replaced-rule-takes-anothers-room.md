# An older rule took another's room, and one that outgrew its own kept nothing

Found by the tester of pins. Script: `e2e/bugs/keep/replaced-rule-takes-anothers-room.sh`.

A large rule was refused under a new name, but taken under that of an older, tiny one. Root's rule then became `unfit`, and kept nothing. An older rule that grew did the same.

**The cause.** Room was dealt out anew, oldest rule first, and a rule without enough was dropped from the index.

**The fix.** Each rule is promised the room that it had when it last fitted, and the state records that to within a sixteenth. Only the rest goes oldest first. A rule that outgrows its room fetches no more, but [covers the files that it had](outgrown-rule-keeps-removed-rules-files.md). A margin for growth was rejected, since it would take a ninth of the room that the manual promises.

**The test.** `TestARuleThatOutgrowsItsRoomKeepsWhatItHadAndTakesNoOthers`, `TestAReplacedRuleKeepsThePromiseThatTheLeaderMade`.

**The cost.** An outgrown rule still keeps nothing if it grew by files that the source already had, or if the stores shrink below what is promised.
