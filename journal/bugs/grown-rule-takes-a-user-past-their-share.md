# A rule that grew took its user past their share

Found by the tester of the fixes to pins. Script: `e2e/bugs/keep/grown-rule-takes-a-user-past-their-share.sh`.

An older rule could grow to the whole share, while the user's newer ones kept their promised room.

**The cause.** A rule's limit took off only that user's older rules.

**The fix.** It takes off the promises of the newer ones too.

**The test.** `TestNeitherAGuessAtTheRoomNorItsUsersOlderRuleCostsAPromise`.

**The cost.** None.
