# A source that loses its state disowns the snapshots that 0.1.0 adopted

**Found by** a tester of the operator's tools, in what [an earlier fix](lost-state-leaks-holds.md) left. Script: `e2e/bugs/upgrade/lost-state-disowns-what-the-first-release-adopted.sh`.

A `directory` source is upgraded from 0.1.0, and loses `source.dir` before it has adopted a new snapshot. It finds no snapshot in common with its destination, and replication stops until `takeover`, against SRC2.

**Cause.** A snapshot's UUID now tells its directory, but those of 0.1.0 were random. So `Recognizes`, in `source/driver/directory`, knows none of the destination's.

**Fix.** When the upgraded driver first writes beside the snapshots, it lists each such UUID with the hash that a new one would start with (`places.go`). Only holds in its own state get there,
and the list is one deployment's, so it can't take another source's snapshot for its own.

**What failed.** Adopting the newest snapshot again, under a new UUID. That must wait some seconds for the destinations to show that they have seen nothing newer.
The guard against going back then refused the directory as older than its own record from 0.1.0, and `status` advised `--allow-older`.

**Rejected.** Asking the destination for the ctime of its head's top. Snapshots and replicas of a file system share that, so an old replica would pass for the source.

**Cost.** One small file, written once. A source with no place for it [keeps it beside its config](first-releases-head-is-disowned-without-a-place.md).

**Test.** `directory.TestOnlyItsOwnSourceRecognizesASnapshotOfTheFirstRelease`.
