# A leader whose disk hangs makes the source keep every snapshot

**Found by** a tester, after the fix of [replaced-node-with-a-store-releases-live-holds](replaced-node-with-a-store-releases-live-holds.md), which brought it in. Script: `e2e/bugs/pins/hung-leader-keeps-every-snapshot.sh`.

The disk of the leader of three catalog nodes hangs for a minute, and is mended. All nodes are well again and there is no pin, yet the source releases no snapshot until it is restarted, against HOLD1 and PIN17.
`status` says that two sets of catalog nodes speak for the site.

**Cause.** `hear` (`internal/source/terms.go`) takes two vouched terms that go on calling for two copies of the site, since a deposed leader is thought to notice within three calls. One whose disk hangs doesn't.
`leading` (`internal/meta/quorum/etcd.go`) stays true while raft waits for its write, and `sync` (`internal/meta/replica/lead.go`) goes on calling with the last state that it read.

Open.
