# An interrupted `--for` held up a live name's jobs

Found by the tester of pins. Script: `e2e/bugs/pins/for-holds-up-a-live-names-jobs.sh`.

With most witnesses down, a repeated `pin NAME --for 30d` was interrupted. No job could join the name until they were back.

**The cause.** A change of lifetime or sharing, and a repeated claim, marked the name as unwitnessed, and every joiner waits for that mark.

**The fix.** They have a mark of their own, for which only such calls wait.

**The test.** `TestAnUnwitnessedChangeOfAPinHoldsUpNoJoin`.

**The cost.** Another user can join a pin a moment before its `--share` has returned.
