# A leader that lost only large packets stopped replication

Found by the tester who recorded clients under faults. Script: `e2e/bugs/operator/leader-without-full-frames-stops-replication.sh`.

It got each snapshot, couldn't pass it on, and kept the lead.

**The cause.** It judged its reach by small calls.

**The fix.** A node names a sender that has its snapshot whole and has sent nothing for 8 s. A leader doesn't count such nodes among those that it reaches, and so gives way. In the script a snapshot was applied after 51 s.

**The test.** `TestALeaderWhoseSnapshotsReachNobodyGivesWay`.

**The cost.** A leader that is too busy to send anything for 18 s gives way too.
