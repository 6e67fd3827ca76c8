# Nothing is released while a leader's disk hangs

What remains of [an earlier bug](hung-leader-keeps-every-snapshot.md), **found by** a tester. Script: `e2e/bugs/pins/nothing-is-released-while-a-leader-hangs.sh`.

The disk of the leader of three catalog nodes hangs, and another leads. Until the disk is mended, the source keeps every snapshot, though there is no pin, against HOLD1 and PIN17.
`status` says that two sets of catalog nodes speak for the site. In one of five runs that went on after `farsnap retire` of the node. With d25255d the script passes.

**Cause.** The node doesn't learn that it was deposed, and `sync` (`internal/meta/replica/lead.go`) goes on calling with the last state that it read. Each call renews the contest in `internal/source/terms.go`.

**Not tried.** A leader could stop calling once it has failed to read the state for some seconds.

Open.
