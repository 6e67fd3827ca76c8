# A rotation during a hold leaks another

**Found by** the tester of the source's fixes. Script: `e2e/bugs/source/rotation-during-a-hold-leaks-another.sh`.

If names rotate during a `hold` command and again before the next round, the site must keep one snapshot for ever, and neither `holds` nor `status` shows it.

**Promise.** A snapshot is released when its last need ends (`docs/retention.md`).

**Cause.** After `errMoved` from `runHold` in `internal/source/driver/directory/holds.go`, only the intended snapshot is released, and not the one that the command may have hit.

**Fix.** What has the name after the command is recorded too, and so is released.

**Test.** `TestARotationBeforeAHoldCommandLeaksNoHold`.

The script failed once after the fix, on a busy machine. That is untraced.
