# A leader that got only small replies kept the lead

Found by reading, and shown by a tester of the remaining bugs. Script: `e2e/bugs/catalog/leader-without-large-replies-keeps-the-lead.sh`.

A proxy stalled the source's large replies to the leading catalog node alone, as a wrong MTU would. No snapshot was applied in 55 s, and `status` on that node named
no problem. The same fault at a follower cost nothing. That broke CAT17.

**The cause.** A node counted as reaching the source if its call for a report succeeded, so it never [gave way](leader-cut-from-the-source-stops-replication.md).

**The fix.** A leader's transfer is stalled after 10 s without a segment, and with under 64 KiB on its sockets (`internal/meta/replica/stall.go`). The time runs across attempts, and
bytes don't count once three attempts in a row have failed. The leader then tells the others which segments it waits for. They ask the source for the same, and only one
that gets them can lead. So the lead stays where it is when all have the fault, when the source is busy, and when the link is cut or slow. After 30 s `status` names the stall.

**Not chosen.** A ping with a large reply tests one size, and on a full link it fails at each node in turn, which would move the lead for nothing.

**The tests.** `TestALeaderThatGetsOnlySmallRepliesGivesWayToANodeThatGetsMore` in `internal/node` has the fault at the leader, and then at all. In `internal/meta/replica`:
`TestOnlyATransferThatDoesNotMoveIsStalled` and `TestOnlyANodeThatGetsWhatTheLeaderMissesCanLead`.

**The cost.** The snapshot is about 25 s late. In a stall, each other voter fetches about 4 MiB of the tree that it doesn't keep.
