# A refused `keep` destroyed the rule of that name

Found by the tester of pins. Script: `e2e/bugs/keep/refused-keep-destroys-the-old-rule.sh`.

`keep` with paths that didn't fit said "made no new rule". The old rule was gone, and its files could be evicted.

**The cause.** The agent made the rules first, and removed only the new names if any didn't fit.

**The fix.** The leader counts a rule before it enters the state, beside the one that it would replace (`internal/meta/keep/trial.go`). The agent's undoing is deleted. Having it put the old paths back was rejected: the files would be unprotected in between, and for good if the agent died.

**The test.** `TestAReplacementThatDoesNotFitChangesNothing`.

**The cost.** A `keep` that is interrupted while it counts makes no rule. It sends its paths again twice a second meanwhile.
