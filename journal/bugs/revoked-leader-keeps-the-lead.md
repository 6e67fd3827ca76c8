# A revoked leader kept the lead

Known as K33 from reading. Shown by the fixer of the catalog nodes. Script: `e2e/bugs/catalog/revoked-leader-keeps-the-lead.sh`.

The leading catalog node was revoked, and new connections to its port for consensus were refused, as by a firewall that keeps the old ones. The others followed it for as long as the
script ran. No snapshot was applied in 45 s, since the source refused it. Without the firewall it lost its vote in seconds.

**The cause.** etcd's own connections [check no revocation list](../certificates.md), so a node made a new one to see the leader's certificate. A dial that failed counted as not revoked.
And a follower only asked for the lead, which a leader can ignore.

**The fix.** Each member remembers the certificate with which each other last called it, and judges by that if a dial fails (`internal/meta/quorum/revoked.go`). A follower that isn't given
the lead in 2 to 4 s calls an election, which the others heed though they still hear from the leader. The new leader then removes the member.

A node that runs altered code can still forge raft's messages until it is removed, and so fight each election. [Security](../../docs/security.md#revoking) says what to do then.

**The test.** `TestARevokedLeaderLosesItsVoteWithoutItsHelp` in `internal/meta/quorum`, with a port that takes no new connection, and with one that drops each request for the lead.

**The cost.** A revoked leader's fall may take an election, of 1.5 to 3 s.
