# A leader that could not replicate kept the lead

Found by a tester of the catalog nodes. Script: `e2e/bugs/catalog/leader-cut-from-the-source-stops-replication.sh`.

Only the leader lost its way to the source, and no snapshot was applied though two nodes reached it.

**The cause.** Only the leader may use the source, and raft judges a leader by its heartbeats alone.

**The fix.** Each voter tells the others whether it could lead: it reaches the source, half of the stores and most voters, they reach it, and its own disk hasn't
failed three transfers in a row. A leader that can't hands over once a neighbour has been able for 10 s on end (`internal/meta/replica/giveway.go`). That outlasts
the gap between two nodes' noticing a cut or healed link, so the lead stays put when all have the fault. A follower can't retry a transfer before a leader has
the snapshot, so the doubt about its disk lapses after five minutes.

**The tests.** `TestALeaderThatIsCutFromTheSourceGivesWay` in `internal/node`, and `TestALeaderGivesWayOnlyToANodeWithoutItsFault`.

**The cost.** Each voter pings each store once a second. If every voter's disk is too small, the lead goes round them once in five minutes.
