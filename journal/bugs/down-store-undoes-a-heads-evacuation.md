# A store that is down undoes a head's evacuation

**Found by** the tester of the core, who saw no loss from it. With the largest store down, the stores freed all that they had kept for a pin on an expiring head.

**Cause.** The move's repeat found no room for stand-ins, and was abandoned like a first try that doesn't fit.

**Fix.** The pin records that the move has succeeded, and a repeat is never abandoned.

**Tests.** `TestARepeatThatLacksRoomGivesUpNoLabel`, and the script.

**Cost.** A field of `Pin`.
