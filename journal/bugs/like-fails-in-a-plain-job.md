# The manual's way to keep a job's tree failed without `--pin`

Found by the tester of pins. Script: `e2e/bugs/pins/like-fails-in-a-plain-job.sh`.

`pin NAME --like "$FARSNAP_PIN"` was refused in a job whose pin has no name.

**The cause.** The variable is empty there, and `--like` took only names.

**The fix.** `--like` takes an id too, jobs have `FARSNAP_PIN_ID`, and the manual's command uses that. Taking an empty `--like` for the job's own pin was tried and undone, since it also took any mistyped variable. Putting the id in `FARSNAP_PIN` was rejected: `--pin "$FARSNAP_PIN"` would then make a name on a newer tree.

**The test.** `TestAPinWithoutANameIsCopiedByItsID`.

**The cost.** None.
