# A source with no place for a copy disowns the head that 0.1.0 adopted

*Replaced by [second-place](../second-place.md).*

What remains of [an earlier bug](lost-state-disowns-what-the-first-release-adopted.md), **found by** its fixer. Script: `e2e/bugs/upgrade/first-releases-head-is-disowned-without-a-place.sh`.

A `directory` source that can't write beside its snapshots, and has no `catalog_copy`, is upgraded from 0.1.0. It loses `source.dir` before it has adopted a new snapshot.
Replication stops until `takeover`, against SRC2.

**Cause.** The head's UUID is random, and only `source.dir` said which directory it was of.

**What failed.** See the earlier entry.

**Fix.** Such a source keeps the earlier fix's list beside its config, as it does its retirements. It costs one small file, written once.

**Test.** `directory.TestASourceWithoutAShelterListsThosePlacesBesideItsConfig`.

**What is left** is [a loss before that list could be written](state-lost-before-the-upgrade-needs-a-takeover.md).
