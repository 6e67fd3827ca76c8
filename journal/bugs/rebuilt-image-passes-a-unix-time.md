# A rebuilt image passes a Unix time

**Found by** the tester of suspected bugs. Script: `e2e/bugs/source/rebuilt-image-passes-a-unix-time.sh`.

After an image named by noon's Unix time, one named for 08:00 UTC was rebuilt and adopted.

**Cause.** Within a day, ctimes ordered two kinds of name.

**Fix.** That of [earlier-date-follows-a-unix-time](earlier-date-follows-a-unix-time.md).

**Test.** `TestOnlyANameThatIsKnownToBeNewerFollowsAnother`.
