# The remedy for a missing tree leaves out the stores that have it

**Replaced:** [the reserves are deleted](../no-reserves.md), with their scripts and tests.

**Found by** a fixer. When no catalog node had a pinned tree, `status` said to start the catalog nodes that were down, and failing that to end the pins.
If a stopped reserve had the tree, an operator who obeyed ended jobs that could have gone on.

**Cause.** The remedy in `missingLocked`, in `internal/meta/replica/report.go`, took no account of reserves.

**Fix.** At a site with reserves, it names the stores too.

**Test.** `replica.TestTheRemedyForAMissingTreeNamesTheStoresIfTheyAreReserves`.
