# A restart leaves part of a rescue

**Found** as the cost of [an earlier fix](restart-during-a-rescue-fills-the-share.md). Script: `e2e/bugs/source/restart-leaves-a-partial-rescue.sh`.
All catalog nodes restart during the evacuation of a pruned pin that doesn't fit. What that try had kept stayed until the pin ended, and took that much of its user's share.

**Cause.** Any such restart may be a restore. The try may have gone on after the backup, and its labels would then have the only copies of a whole pin. The state was the same in both cases, and no witness showed a move.

**Fix.** Each try that a pin comes to rely on now asks for a new record on the witnesses, so a state that has forgotten one lacks their revision. `~remembered` says since when every restart has been vouched for by most of them, with no sign of a loss.
A rescue gives back the tries from then on. After a wipe, a restore, `dismiss --witnesses` or the upgrade it spares all earlier ones, as before.

At first nothing waited for that record, so disk images could still hide a try. [A pin now waits for one witness](../witnessed-tries.md).

| Rejected | Why |
|---|---|
| Ask the stores whether the old labels are whole | A whole copy with an unreadable block, or with a disk lost since, looks partial |
| A label that says "whole" | It changes the stores' format, and needs every store's answer |
| Let an arrival wait for most witnesses | Two stores of five would no longer do to save the source from filling |

**Test.** The script, and `TestARescueGivesUpATryFromBeforeARestartOnlyIfThatWasNoRestore`.
