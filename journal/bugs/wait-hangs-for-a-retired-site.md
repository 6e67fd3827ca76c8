# `snapshot --wait` hangs once the only destination is retired

**Found by** a tester of the operator's tools. After `holds retire` of the only destination, which still called, `snapshot --wait` waited for ever and said nothing. `status` had the remedy.

**Promise.** `snapshot --wait` returns when new jobs will see the snapshot, and fails with the remedy if replication has stopped.

**Cause.** `awaitApplied` (`internal/source/operator.go:77`) skips a retired destination's conflict, and then waits for there to be a destination.

d25255d has it too. Script: `e2e/bugs/operator/wait-hangs-for-a-retired-site.sh`.

**Fix.** With every destination retired, it fails and names `takeover`. Test: `TestAWaitForOnlyRetiredDestinationsSaysSo`.
