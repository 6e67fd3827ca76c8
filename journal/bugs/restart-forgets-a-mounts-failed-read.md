# A restart forgot a mount's failed read

The tester of the read path found it. `status` no longer showed it.

**Cause.** It wasn't in the view's record.

**Fix.** The record has it before the read returns. Later ones are written every ten seconds at most, so a restart can lower the count.

**Test.** `TestAMountsFailedReadOutlastsARestart`.

**Cost.** Nothing.
