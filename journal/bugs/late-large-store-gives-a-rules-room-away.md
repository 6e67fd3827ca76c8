# A late store cost a rule its promised room

Found by the tester of the fixes to pins. Script: `e2e/bugs/keep/late-large-store-gives-a-rules-room-away.sh`.

After a restart the largest store was 5 s late. A rule lost its room for good to an older one that had outgrown its own.

**The cause.** A store that hasn't answered counts like the others, and that guess passed for stores that had shrunk.

**The fix.** A promise is given up only once every store has said what it has.

**The test.** `TestNeitherAGuessAtTheRoomNorItsUsersOlderRuleCostsAPromise`.

**The cost.** None.
