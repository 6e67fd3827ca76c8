# One stale witness of two hid a restore

Admitted by the manual, and shown by the fixer of pins. Script: `e2e/bugs/pins/stale-witness-of-two-hides-a-restore.sh`.

One store of two stopped after a backup, and the other went on alone. That one was wiped, and the catalog node restored. A name got a second tree, and an ended pin returned.

**The cause.** Half of the witnesses vouched for restored catalog nodes, though the other half may go on alone.

**The fix.** Restored catalog nodes need most of them.

**The test.** `TestAStaleWitnessOfTwoDoesNotVouchForRestoredFiles`.

**The cost.** With two or four stores, named pins need claims after the catalog nodes' files were restored or moved, if half of the stores were too, or were wiped.
