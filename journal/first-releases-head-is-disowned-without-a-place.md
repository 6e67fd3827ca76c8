# A source with no place for a copy disowns the head that 0.1.0 adopted

What remains of [an earlier bug](lost-state-disowns-what-the-first-release-adopted.md), **found by** its fixer. Script: `e2e/bugs/upgrade/first-releases-head-is-disowned-without-a-place.sh`.

A `directory` source that can't write beside its snapshots, and has no `catalog_copy`, is upgraded from 0.1.0. It loses `source.dir` before it has adopted a new snapshot.
Replication stops until `takeover`, against SRC2. Any `directory` source that loses it before its first start after the upgrade is in the same position.

**Cause.** The head's UUID is random, and only `source.dir` said which directory it was of.

**What failed.** See the earlier entry.

**Not tried.** The source could borrow the head's tree into a scratch catalog, and compare all of it with a directory before it judges whose that is.

Open.
