# A rolling restart keeps the old `link_rate`

**Found by** the tester of the operator's tools. Script: `e2e/bugs/source-machines/rolling-restart-keeps-the-old-link-rate.sh`. ca881442 lacks this bug.

**Cause.** A handover kept all of the last taker's limits, also those from its old config.

**Fix.** It keeps only what `farsnap limit` has set. The rest comes from the new taker's config.

**Test.** `TestAHandoverKeepsOnlyTheRatesThatTheOperatorHasSet`.
