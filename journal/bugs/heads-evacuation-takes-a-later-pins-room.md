# The head's evacuation takes a later pin's room

**Found by** the tester of the source's fixes. Script: `e2e/bugs/source/heads-evacuation-takes-a-later-pins-room.sh`.

With `kept_for`, one late snapshot makes the stores keep all of a job's files until it ends. Another job's changed files may then not fit, and give `EIO` once the site prunes. ca881442 lacks this bug.

**Promise.** Pins are evacuated after half of `kept_for`, and only changed files take room (`docs/retention.md`).

**Cause.** Nothing frees what `MoveWhole` in `internal/meta/evacuate/whole.go` has kept, though the pin has since moved to a hold that has those files unchanged.

**Fix.** The pin records its whole move. The next move has a number of its own, and on arrival abandons the earlier, so that the stores free the rest.

**Test.** `TestAWholeMoveIsGivenUpOnceItsPinHasALaterHold`.
