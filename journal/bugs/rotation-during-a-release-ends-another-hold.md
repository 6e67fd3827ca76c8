# A rotation during a release ends another hold

**Found by** the fixer of the source, by reading.

If the site rotated as a `release` began, that hit the next snapshot, which a job might pin.

**Cause.** The command goes by name, and nothing was checked afterwards.

**Fix.** That of [unseen-hold-skips-the-hold-command](unseen-hold-skips-the-hold-command.md). A site that prunes between the two commands can still delete that snapshot.

**Test.** `TestARotationDuringAReleaseEndsNoOtherHold`.
