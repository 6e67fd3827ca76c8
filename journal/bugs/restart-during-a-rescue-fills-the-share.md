# A restart during a rescue fills the share

**Found by** the tester of the fixes to evacuation. Script: `e2e/bugs/source/restart-during-a-rescue-fills-the-share.sh`. It came with the fix of [wipe-frees-a-pruned-pins-first-copy](wipe-frees-a-pruned-pins-first-copy.md).

The only catalog node restarted during the rescue of a pin that didn't fit. The next try filled the share for good, and a later pin lost its files.

**Cause.** That try kept the move's number, and a rescue gives back no move from before the restart.

**Fix.** A rescue gets a new number after such a restart. What the interrupted try had kept still stays until the pin ends, since after a restore it may be a whole first copy.

**Test.** The script.
