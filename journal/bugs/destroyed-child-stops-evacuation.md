# A destroyed ZFS child stops the evacuation of older pins

Found by the tester of the core. Script: `e2e/bugs/zfs/destroyed-child-stops-evacuation.sh`.

A child is destroyed by the recipe of `docs/zfs.md`. A pin from before, with a cold file in that child, is never evacuated. Its snapshots of all other datasets stay over the budget, so the source fills. `status` says that the source "hasn't said whether it still has" the snapshot.

**Promise.** The recipes cost only that dataset's cold files (`docs/zfs.md`). Over the budget, the oldest pins are evacuated (`docs/retention.md`).

**Cause.** A move that has lost blocks waits for a verdict on its old hold (`secure` in `internal/meta/evacuate/evacuate.go`). `Verdicts` in `internal/source/retain/rescue.go` lists a `Partial` hold as neither intact nor broken, for good.

**Fix.** The source names such holds as `partly_gone`. Pins may leave one, and none may move to one. Calling it broken would have let an evacuation make do with one copy.

**Test.** `TestPinsLeaveAHoldThatIsPartlyGoneAndMoveToNone`.
