# A rotation during a hold leaks another

**Found by** the tester of the source's fixes. Script: `e2e/bugs/source/rotation-during-a-hold-leaks-another.sh`.

If names rotate during a `hold` command and again before the next round, the site must keep one snapshot for ever, and neither `holds` nor `status` shows it.

**Promise.** A snapshot is released when its last need ends (`docs/retention.md`).

**Cause.** After `errMoved` from `runHold` in `internal/source/driver/directory/holds.go`, only the intended snapshot is released, and not the one that the command may have hit.

**Fix.** What has the name after the command is recorded too, and so is released.

**Test.** `TestARotationBeforeAHoldCommandLeaksNoHold`.

The script failed once after the fix, on a busy machine. 32 runs on one core didn't show that, but a variant with slow syncs did, four times of four. Three holes were closed:

- If the adoption began before the run's `ReleaseStrays`, the new record passed for an earlier try at the same directory, and was dropped. This is what the variant showed. Identities are now compared (`TestARotationDuringTheFirstHoldOfARunLeaksNoHold`).
- A sweep released a hold under its old name if the look for it timed out. It now leaves that to the next (`TestASweepKeepsAHoldWhoseNameItCannotLearn`).
- A rotation between two looks made a neighbour seem to stand for a hold, so its release was skipped. The name is now checked after a skip too. This one was found by reading, and has no test.
