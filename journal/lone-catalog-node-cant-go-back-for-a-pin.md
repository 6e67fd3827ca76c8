# A lone catalog node can't go back for a pin's tree

**Found by** a tester, in what [an earlier fix](restore-of-both-ends-an-evacuated-pin.md) left. `source.dir` and the only catalog node were restored from backups, and the only store was wiped. The worker of a newer, evacuated pin
was paused until the node had a later tree. Its job then got no answer in 40 s for a file that had never changed. If the worker isn't paused, it reads.

**Promise.** A live pin stays readable (PIN1). failures.md asks only that agents be back within a pin lifetime.

**Cause.** As in [the case of a held pin](restore-passes-a-pin-that-is-heard-late.md), the witnesses don't know the pin, so the node takes an offer that passes it. Here the source has the pin's tree from the copy beside the holds,
so the pin isn't ended, but the node doesn't get that tree. The source logs `can't evacuate snapshot 5`, since "the catalog doesn't have that snapshot". The node's side wasn't traced.

**What held.** With the source intact and the pin's snapshot held, the same loss at the destination did no harm. Three catalog nodes weren't tried.

**Script.** `e2e/bugs/pins/lone-catalog-node-cant-go-back-for-a-pin.sh`. d25255d has no such copy.

Open.
