# A leader that gets only small replies keeps the lead

Found by reading, and shown by a tester of the remaining bugs. Script: `e2e/bugs/remaining/leader-without-large-replies-keeps-the-lead.sh`.

A proxy stalls the source's large replies to the leading catalog node alone, as a wrong MTU would. No snapshot was applied in 55 s, and `status` on that node named
no problem. The same fault at a follower cost nothing. That breaks CAT17.

**The cause.** A node counts as reaching the source if its call for a report succeeds (`internal/meta/replica/report.go:105`), so `canLeadLocked` holds (`giveway.go:27`) and it
never [gives way](leader-cut-from-the-source-stops-replication.md).

Open.
