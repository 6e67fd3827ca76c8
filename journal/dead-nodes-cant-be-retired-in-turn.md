# Dead nodes can't be retired in turn, as `status` says

**Found by** a tester of the operator's tools. Two of three nodes, each catalog node and store, were destroyed. `status` gave one `retire --dead` command for each. The first failed after its minute with "did not agree in time",
and the second succeeded. No job started until the first was repeated, which `status` then asked for. One command with both names works at once.

**Promise.** `status` gives a remedy for each problem, and `retire` says what it waits for.

**Cause.** The remedy names one node (`internal/meta/quorum/report.go:42`). Without a majority, `Retire` (`internal/meta/quorum/roster.go:88`) notes the node as given up and fails. The founding then drops its seat,
but its store stays a voting witness, and `vouch` waits for it.

At d25255d jobs started after the two commands. Script: `e2e/bugs/operator/dead-nodes-cant-be-retired-in-turn.sh`.

Open.
