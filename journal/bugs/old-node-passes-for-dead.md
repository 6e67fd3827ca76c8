# `retire --dead` took out a node that ran another release

Found by a tester of the operator's tools. Script: `e2e/bugs/operator/old-node-passes-for-dead.sh`.

A store was missed in the upgrade. `status` offered `retire --dead`, which dropped it with no hand-over.

**The cause.** Any error counted as silence, even the node's own answer that it speaks another protocol.

**The fix.** That answer, under a certificate with the node's name, shows that it is alive. `status` says to upgrade it. The same goes for a node whose config has lost
a role without a retirement.

**The test.** `TestANodeOfAnotherReleaseIsNotDead`.
