# A hold out of sight skips the hold command

**Found by** the tester of the source. Script: `e2e/bugs/source/unseen-hold-skips-the-hold-command.sh`.

The copies' disk was replaced while a job pinned its `hourly.0`. No later `hourly.0` got the `hold` command, and the site pruned one under its job.

**Cause.** Any hold at the same path that wasn't proven gone was taken for the same snapshot.

**Fix.** A hold's record has its identity before any command runs. `hold` is skipped only for a record that is seen at that path just then, and counts only if the snapshot is still there afterwards.
`release` gets the present name, and is skipped only if it might end another record's hold. If names rotate during it, the snapshots that moved are held again, and the release is repeated.

**Test.** `TestAHoldOutOfSightStandsForNoOtherAtItsPath`.

**Cost.** `hold` may be run on a snapshot that is held, as it already could after a loss of state.
