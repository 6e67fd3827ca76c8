# A hung second place keeps evacuated holds

Found by the tester of the source. The hold stayed however full the source was.

**Cause.** A save counted as failing only when it returned.

**Fix.** A small write beside the save shows a hang. The hold then goes [as for a failing place](failing-second-place-loses-an-evacuated-pin.md).

**Test.** The script. It used to ask for the release at the budget, which is that other bug. It now requires that the hold stays while there is room, and goes when there is little.
