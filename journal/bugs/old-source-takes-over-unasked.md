# A replaced source that returns becomes the source again

Found by a tester of the core. Script: `e2e/bugs/recovery/old-source-takes-over-unasked.sh`.

The source is replaced with `takeover`, and files are written at the new one. The old machine then answers at the same address. If any job still pins one of
its snapshots, or the destination has yet to reclaim one, it is the source again within seconds and nobody is asked. New jobs get its stale tree under a higher
number, and `status` names no problem. With no such pin, replication stops as it should.

**The promise.** B2 (a client sees an older state after a newer), and SRC7: to continue another source's history takes a `takeover`.

**The cause.** `internal/source/plan.go:59` calls a destination related if any tree in its catalog is known here, though its head came from another source. The
old source then recovers that catalog, and `snapshot.go` rebases its own file system on the head.

**The fix.** The source must know the destination's head, or a later snapshot. An older tree in common no longer counts. Test: `TestLocate`. The cost is a
`takeover` where `source.dir` is old or lost and the head's hold has gone too, which looks just the same. That was [later mended](old-state-without-holds-hangs-snapshot.md) on btrfs and ZFS.
