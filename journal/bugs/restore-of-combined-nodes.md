# Nodes with both roles vouch for their own backup

K2, shown by a tester of restores. The stores' copies came back with the catalog nodes' directories, and a job got an older snapshot. A copy that came from a backup
is now no witness, so such a site waits for the source, or for `dismiss --witnesses`. Moving all nodes' files to new disks at once looks the same. The scheme is in
[head-without-witnesses.md](../head-without-witnesses.md). The test is `control.TestAStoreThatWasRestoredTooIsNoWitness`.

Script: `e2e/bugs/recovery/restore-of-combined-nodes.sh`.
