# A restore over `node.dir` strands an evacuation

**Found by** a tester of the operator's tools, in a random series of restores. Script: `e2e/bugs/operator/restore-over-node-dir-strands-an-evacuation.sh`.

A `directory` source loses `source.dir`. Later, an older backup is unpacked over the only catalog node's directory. An evacuated pin then never moves again: `status` has "the catalog doesn't have that snapshot",
`verify` exits with 3, and the source keeps a hold for it. That breaks CAT18 and B12. The pin's files still read. It didn't show on btrfs, with `source.dir` kept, or with the directory emptied first.

**Cause**, as far as those runs show it. The pins come from the backup, and the trees from the newer manifest. So the pin's hold is a tree that both sites have dropped. The move could start from the pin's own snapshot,
as it does for a pin that is handed back (`atOwnHold`), but `internal/meta/evacuate` keeps asking for the hold.

**Fix.** It now starts there if the catalog lacks the hold. The stores then check once more what they had already kept.

**Test.** `TestAPinWhoseHoldsTreeIsLostMovesFromItsOwnSnapshot`.
