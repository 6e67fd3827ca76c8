# Renewing and revoking certificates

Jobs run for days, so neither a renewal nor a lost key may need a restart.

**One key for many workers.** Adding the 1,500th worker must take no edit. A key for each needs either 1,500
directories or an enrolment service with the CA's key online. A worker's key can read everything anyway, so all
workers of one entry share one. The price is that one lost worker means a new key for the whole entry, which
`cert issue` and `cert revoke --superseded` do without stopping jobs. The other two designs weren't built.

**Polling contents.** Each identity reads three small files every 2 s. Times aren't compared, since `scp -p` keeps
them. The list and the pair load apart, so that a half-copied pair can't hold up a revocation.

**etcd dials out.** Checking the list on our peer port looked like enough. But raft's messages also arrive on streams
that the receiver dials, and etcd's `TLSInfo.ClientConfig` has no revocation check and no hook for one.

1. The first attempt called `EtcdServer.CutPeer` on a revoked member. Its test hung once and panicked once, with
   "close of closed channel": pausing a `remote` stops its pipeline, which `Stop` stops again.
2. What stayed: the leader removes the member and leaves its seat, a state that every restart passes through. If
   the revoked member leads, a follower first asks for the lead. The test revokes each of three nodes in turn while
   it ignores the list, and takes 6 to 10 s a case on a shared machine.

A leader that ignores the request, or takes no new connection, [is deposed](bugs/revoked-leader-keeps-the-lead.md).

**Tried by hand**, with a btrfs source, three nodes and an agent as plain processes on one machine: all five keys
were replaced (certificates 3 s before keys), the old ones revoked, and every daemon restarted in turn. A job
read 141 files meanwhile, mostly cold, with no error.
