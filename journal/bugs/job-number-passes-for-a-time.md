# A job number passes for a time

**Found by** the tester of suspected bugs. Script: `e2e/bugs/source/job-number-passes-for-a-time.sh`.

`2026-03-02_23` was adopted after `2026-03-02_105`.

**Cause.** 23 was read as an hour, and 105 as no time.

**Fix.** That of [earlier-date-follows-a-unix-time](earlier-date-follows-a-unix-time.md). Numbers of one width sort alike as times and as numbers, so only two widths on one day are refused.
Reading no bare hour at all would have stopped sites whose names end in one.

**Test.** `TestOnlyANameThatIsKnownToBeNewerFollowsAnother`.
