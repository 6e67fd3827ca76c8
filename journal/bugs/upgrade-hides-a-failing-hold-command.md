# An upgrade hides a failing hold command

**Found by** the tester of the source's fixes. Script: `e2e/bugs/source/upgrade-hides-a-failing-hold-command.sh`. It is [failing-new-hold-command-is-silent](failing-new-hold-command-is-silent.md), for snapshots that ca881442 adopted.

**Cause.** Those had no record of a command, and only an adoption made one.

**Fix.** A source that starts without a command records that for all its holds. If the command comes with the upgrade itself, its failure can't be told from "held already".

**Test.** `TestANewHoldCommandThatMissesIsRunAgainAndOneThatFailsIsAProblem`.
