# A rotation during a recovery loses a pin

**Found by** the tester of the source's fixes. Script: `e2e/bugs/source/rotation-during-a-recovery-loses-a-pin.sh`.

`source.dir` was lost, and the names rotated while a pinned copy was walked again. It was given up as changed, and its job got `EIO`.

**Cause.** A rename sets the ctime of the top, and any change during that walk counted as proof.

**Fix.** It counts only if the directory had that name from before the walk until after it. Otherwise the walk is repeated.

**Test.** `TestARotationDuringARecoveryLosesNoCopy`.
