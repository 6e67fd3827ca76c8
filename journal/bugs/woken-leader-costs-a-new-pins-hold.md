# A leader that wakes costs a new pin its hold

**Found by** a tester of the catalog nodes, from the code. Script: `e2e/bugs/pins/woken-leader-costs-a-new-pins-hold.sh`.

The leading catalog node hangs for 2 s or more, another leads, and it wakes. Within the next 7 s a snapshot is taken, a job pins it, and another is taken.
The source releases the pinned one, and the job's changed files give `EIO`. A replaced node that boots again does the same: six pins in a row lost their holds.

**Promise.** A live pin stays readable (PIN1), and the source holds what a pin needs (HOLD1).

**Cause.** The old leader's late call starts [a contest](returned-catalog-node-releases-live-holds.md). During it `hearLocked` in `internal/source/sync.go` recorded neither the head nor the needs,
but still moved the offer on. It doubted what was held only when the term changed. So a snapshot that was taken after the last such change had no reason to stay once the next was offered.
d25255d has no contests.

**Fix.** A contest no longer stops the record of heads, and each call in it doubts every hold.

**Test.** `TestALeaderThatReturnsReleasesNothing`, and the script.
