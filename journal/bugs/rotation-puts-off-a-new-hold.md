# A rotation puts off a new hold

**Found by** the tester of the source's fixes. Script: `e2e/bugs/source/rotation-puts-off-a-new-hold.sh`.

Names rotated while [a new `hold` command](new-hold-command-skips-pinned-snapshots.md) ran, so it hit another snapshot. The source waited a minute, and the site pruned the job's.

**Cause.** A miss counted as a failure, and one failure made all holds wait.

**Fix.** Only a hold whose command has failed waits, by itself.

**Test.** `TestANewHoldCommandThatMissesIsRunAgainAndOneThatFailsIsAProblem`.
