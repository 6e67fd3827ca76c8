# A copied pin loses its first copy

**Found by** the tester of the fixes to evacuation. Script: `e2e/bugs/source/copied-pin-loses-its-first-copy.sh`. It came with [first copies' own labels](../room-for-evacuation.md).

A pin was made `--like` one that had only first copies, between two of its tries, and that one was ended. The stores freed the only copies.

**Cause.** A new pin inherited from its model only if that had arrived or was moving.

**Fix.** It also does if the model has first copies, or was kept whole.

**Test.** `TestAPinLikeAnotherInheritsItsFirstCopies`.
