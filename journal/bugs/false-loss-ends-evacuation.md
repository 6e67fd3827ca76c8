# A false loss ended a pin's evacuation for good

Found by a tester of the stores. Script: `e2e/bugs/stores/false-loss-ends-evacuation.sh`.

All catalog nodes and one store were wiped, and the other stores came late. The pin was marked as having lost files, was never moved again, and lost those that changed later.

**Cause.** The "gone" was false ([why](wiped-store-takes-itself-for-the-site.md)). And a rescue that met one lost block left the pin where it was, so a true loss cost all later files too.

**Fix.** A rescue always moves the pin and keeps all that is left. `TestAPinThatHasLostFilesStaysAProblem` required that the pin stay; it now requires that it move and still be reported.

**Shown by** `evacuate.TestARescueMovesThePinAndKeepsTheRestWhenSomeBlocksAreLost`.
