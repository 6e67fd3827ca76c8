# A keeper that had been paused was never replaced

The tester of the read path found it. After its death no job started.

**Cause.** Its late answers filled a channel, so the goroutine that would see its end was stuck. A late answer also confirmed the wrong device.

**Fix.** Answers are counted, and their reader never waits.

**Test.** `TestLateAnswersDoNotHideTheKeepersDeath`.

**Cost.** Nothing.
