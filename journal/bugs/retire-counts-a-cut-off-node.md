# `retire` counted a node that was cut off

Found by a tester of the catalog nodes. Script: `e2e/bugs/catalog/retire-counts-a-cut-off-node.sh`.

One node was cut from the others' port for consensus, and `retire` of a second left no majority.

**The cause.** Nodes were counted by their phase, which stays "serving" without a leader.

**The fix.** `Retire` writes one entry, and counts the nodes that confirm having logged it (`able` in `internal/meta/quorum/roster.go`). That leaves out a hung disk too.

**What failed.** At first a node that was slow to confirm made `retire` refuse, which a busy machine showed in `TestRetiringNeverCostsTheMajority`. Now a node that says
it serves is asked again until it confirms or admits, after 10 s, that no majority answers it. Only one that answers nothing for 3.5 s counts as down.

**The test.** `TestANodeThatLogsNothingIsNotCountedOn`.
