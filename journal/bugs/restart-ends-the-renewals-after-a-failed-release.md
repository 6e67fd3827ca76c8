# A restart ends the renewals after a failed release

**Found by** the tester of the operator's tools. Script: `e2e/bugs/source-machines/restart-ends-the-renewals-after-a-failed-release.sh`, also with `HANDOVER=1`.

A `release` failed, but went on behind `ssh`. After a restart the source no longer renewed its holds, and the late command ended a job's.

**Cause.** The time of the failure was only in memory.

**Fix.** It is in the driver's state, which the other machines copy.

**Test.** `TestARestartForgetsNoFailedRelease`.
