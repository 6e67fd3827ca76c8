# A founder that nobody can reach stops the restart

Found by a tester of the fixes to the source and the catalog nodes. Script: `e2e/bugs/sites/cut-off-founder-stops-the-restart.sh`.

All three catalog nodes restart, and the others can't reach the `peer_listen` of the one with the newest log. It founds, the two sound nodes fail to join it,
and no job starts in two minutes. `status` names the two sound nodes, and not the cut one. If its log is older, jobs start. d25255d has it too.

**The promise.** CAT2, CAT5, CAT17, and the row of `docs/failures.md` for a node that is cut from `peer_listen`.

**The cause.** `takeTurn` (`internal/meta/quorum/found.go:31`) counts a founding as failed only if the node's own etcd fails. `serve` (`run.go:113`) then waits
for a majority without limit, so the turn never passes.

Open.
