# A new hold command skips pinned snapshots

**Found by** the tester of the operator's tools. Script: `e2e/bugs/source/new-hold-command-skips-pinned-snapshots.sh`.

The operator replaced `kept_for` by `hold` and `release` while a job ran. The site pruned the job's snapshot, which was neither held nor evacuated.

**Cause.** The command ran only at an adoption, and nothing recorded whether it had.

**Fix.** Each hold records the command that holds it. The source runs the present one on any other, and again each minute while that fails.

**Test.** `TestANewHoldCommandIsRunOnWhatIsHeld`.

**Cost.** After an upgrade, `hold` runs once more on each held snapshot.
