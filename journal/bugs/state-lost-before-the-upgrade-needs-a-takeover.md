# State that is lost before the upgrade from 0.1.0 needs a takeover

What remains of [first-releases-head-is-disowned-without-a-place](first-releases-head-is-disowned-without-a-place.md), **found by** its fixer. Script: `e2e/bugs/upgrade/state-lost-before-the-upgrade-needs-a-takeover.sh`.

A `directory` source loses `source.dir` before this release has listed 0.1.0's snapshots anywhere else. Replication stops until `takeover`, against SRC2, and `status` says so.

**Cause.** The head's UUID is random, and no record of it is left. Comparing its tree with a directory can't prove whose it is: an old replica of the file system has the same files and times.

**Why no rule can fix it.** Start this release, with an empty `source.dir`, on such a replica whose own copies have gone on. The source reads the same bytes and gets the same messages in both cases, since only `source.dir` had that record.
There, going on would give jobs another file system's tree, so only the operator can say which it is. It stays open.
