# Nothing is released while a leader's disk hangs

What remains of [an earlier bug](hung-leader-keeps-every-snapshot.md), **found by** a tester. Script: `e2e/bugs/pins/nothing-is-released-while-a-leader-hangs.sh`.

The disk of the leader of three catalog nodes hangs, and another leads. Until the disk is mended, the source keeps every snapshot, though there is no pin, against HOLD1 and PIN17.
`status` says that two sets of catalog nodes speak for the site. In one of five runs that went on after `farsnap retire` of the node. With d25255d the script passes.

**Cause.** The node doesn't learn that it was deposed, and `sync` (`internal/meta/replica/lead.go`) goes on calling with the last state that it read. Each call renews the contest in `internal/source/terms.go`.

**Fix.** A leader calls the source only if it has reached a majority in the last 5 s.

**Cost.** One read of the shared state every 5 s. The source hears nothing from a leader that has lost its majority.

**Test.** The script, which gave `BUG` in 3 of 3 runs before, and `HELD` in 3 of 3 after.
