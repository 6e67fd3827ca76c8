# `wait` hangs at a site that has returned under another name

**Found by** a tester of the operator's tools. Script: `e2e/bugs/operator/wait-hangs-at-a-site-that-has-returned.sh`.

A site loses all its catalog nodes and stores, and returns as `NAME-xxxxxxxx`. Once the old name is retired, as failures.md says, `farsnap wait` there never returns, though the site has the newest snapshot.
It first showed in a new set-up of a `directory` source, whose trial's retirement was still beside the config. d25255d gives no such names.

**Promise.** `wait` returns once the source's newest snapshot is applied (TREE13).

**Cause.** `Wait` in `internal/meta/replica/wait.go` looks for `destination.name` in the source's report, and not for the name that the source has given the site. So it goes by another site's standing, or finds none.

**Fix.** The suffix follows from the site's id, which every catalog node has. `Wait` looks for that name first.

**Tests.** `replica.TestWaitGoesByTheNameThatTheSourceHasGivenTheSite`, `pb.TestASiteFindsItsOwnPartOfTheSourcesReport`, and the script.
