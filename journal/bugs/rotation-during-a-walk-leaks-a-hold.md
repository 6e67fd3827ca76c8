# A rotation during a walk leaks a hold

**Found by** the tester of the source. Script: `e2e/bugs/source/rotation-during-a-walk-leaks-a-hold.sh`.

The site rotated during a walk. `release` got the old name, so the site's hold stayed for ever.

**Cause.** An unfinished record had only a path.

**Fix.** That of [unseen-hold-skips-the-hold-command](unseen-hold-skips-the-hold-command.md).

**Test.** `TestARotationDuringAnAdoptionLeaksNoHold`.
