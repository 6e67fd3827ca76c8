# An interrupted walk skips the next hold

**Found by** the tester of the source. Script: `e2e/bugs/source/interrupted-walk-skips-the-next-hold.sh`.

The source was stopped during a walk, and the site rotated. The next `hourly.0` was offered with no `hold` command.

**Cause.** An unfinished record had only a path.

**Fix.** That of [unseen-hold-skips-the-hold-command](unseen-hold-skips-the-hold-command.md).

**Test.** `TestAnUnfinishedAdoptionStandsForNoOtherAtItsPath`.
