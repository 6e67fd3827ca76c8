# A new hold command fails in silence

**Found by** the tester of the source's fixes. Script: `e2e/bugs/source/failing-new-hold-command-is-silent.sh`.

`kept_for` was replaced by a `hold` command that failed. Pinned snapshots were then neither held nor evacuated, and `status` said nothing.

**Cause.** Any failure on a snapshot that the source had was taken for "held already".

**Fix.** It is a problem if the hold is on record under another command, or under none.

**Test.** `TestANewHoldCommandThatMissesIsRunAgainAndOneThatFailsIsAProblem`.
