# A source that loses its state disowns the snapshots that 0.1.0 adopted

**Found by** a tester of the operator's tools, in what [an earlier fix](lost-state-leaks-holds.md) left. Script: `e2e/bugs/upgrade/lost-state-disowns-what-the-first-release-adopted.sh`.

A `directory` source is upgraded from 0.1.0, and loses `source.dir` before it has adopted a new snapshot. It finds no snapshot in common with its destination, and replication stops until `takeover`, against SRC2.

**Cause.** A snapshot's UUID now tells its directory, but those of 0.1.0 were random. So `Recognizes`, in `source/driver/directory`, knows none of the destination's.

**Not tried.** `Rehold` can find such a directory by its top's ctime, but only once it has the tree. The source would have to ask the destination for its head's top before it judges whose that is.

Open.
