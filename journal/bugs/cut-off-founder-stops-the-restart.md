# A founder that nobody could reach stopped the restart

Found by a tester of the fixes to the source and the catalog nodes. Script: `e2e/bugs/sites/cut-off-founder-stops-the-restart.sh`.

All three catalog nodes restarted, and the others couldn't reach the `peer_listen` of the one with the newest log. It founded, the two sound nodes failed to join it,
and no job started in two minutes. `status` named the two sound nodes, and not the cut one. d25255d has it too. That broke CAT2, CAT5 and CAT17.

**The cause.** A founding counted as failed only if the node's own etcd failed. The founder then waited for a majority without limit, so the turn never passed.

**The fix.** A node that fails to join says which epoch it tried. A founder that has no majority after 10 s stops its member and passes the turn, if every node answers and
so many have failed that the rest are too few (`unjoinable` in `internal/meta/quorum/survey.go`). A join that fails names the node whose port it can't reach.

That adds no new step to the protocol: to the others it is a restart of the founder. The next founder waits until all have stopped, and copies the newest log, which is the
first founder's. So nothing confirmed is lost, and no two clusters run. A first founding in vain leaves only a roster, and the next doesn't take the empty disks for a loss.

The same fault at a serving leader kept a restarted node out, since only the leader gave etcd the list of members. Now any voter does, after a linearizable read.

**Not chosen.** A test of the port before founding is quicker, but misses a cut that comes later, and a port that accepts and then stalls.

**The tests.** In `internal/meta/quorum`: `TestAFounderThatNobodyReachesPassesTheTurnAndItsLogOn`, where only the cut node's disk has a confirmed write;
`TestAFirstFoundingInVainIsNoLoss`, `TestAFounderStaysWhileAMajorityMayJoin` and `TestAFollowerListsTheMembersForOneThatJoins`.

A test in `internal/meta/control` required that only the leader lists the members. What matters is that no list is old, so it is now
`TestOnlyAVoterThatAMajorityConfirmsListsTheMembers`, which leaves a leader and a follower alone in turn. `TestAFollowerThatLagsListsNoMembers` covers one that still hears from its leader.
A tester who didn't write them found them as strict about old lists, and noted that none has a learner asked for the list.

**The cost.** Such a restart takes about 10 s more for each cut node that has a turn. While no majority can join anybody, the nodes found in turn, each for up to 40 s.
