# A large pin takes a neighbour's first copy

**Found by** the tester of the fixes to evacuation. Script: `e2e/bugs/source/large-pin-takes-a-neighbours-first-copy.sh`.

Two pins had one snapshot. One would have fitted in the stores and one couldn't, and neither was saved.

**Cause.** The pins of a hold were always tried side by side, so together they filled the share, and both gave it back.

**Fix.** Those whose first copies fail are tried again at once, one at a time.

**Test.** `TestAPinThatCannotFitTakesNoRoomFromOneBesideIt`.

**Cost.** A pin that can't fit is tried twice in each round that has others.
