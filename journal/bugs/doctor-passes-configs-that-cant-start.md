# `doctor` passes configs that can't start

**Found by** the tester of the operator's tools. Script: `e2e/bugs/operator/doctor-passes-configs-that-cant-start.sh`.

**Cause.** `doctor` didn't look at a btrfs `follow` pattern, a `snapshots` directory that had yet to be made, or the directory of `agent.socket`. It tried each port by itself, so two keys could have the same.

**Fix.** It makes those checks, the first two with the driver's own code.

**Tests.** `TestNestedSubvolumesAreReportedBesideARunningSource` and `TestAWorkersPortIsChecked`.

**Cost.** A socket's directory that only the service's start makes fails the check before that.
