# A western offset is ignored

**Found by** the tester of the source. Script: `e2e/bugs/source/western-offset-is-ignored.sh`.

`2025-11-02_0115-0500` was refused as older than `2025-11-02_0130-0400`.

**Cause.** Outside ISO 8601 a dash may only be a separator, so the offset was dropped.

**Fix.** That of [earlier-date-follows-a-unix-time](earlier-date-follows-a-unix-time.md). Such an offset counts if it is a real zone's, and the other name has a zone too.
It is kept in the series, not added to the rank: after an upgrade, older names would have outranked the saved one by hours.

**Test.** `TestOnlyANameThatIsKnownToBeNewerFollowsAnother`.
