# A source whose disk hangs looks well

**Found by** a tester of the operator's tools. Script: `e2e/bugs/operator/hung-source-disk-looks-well.sh`.

Writes hang on the disk of `source.dir`, or on the replicated btrfs. No snapshot is taken, and `farsnap snapshot` hangs. Thirty intervals later, `status` says
"all is well" and "Lag none", against OPS1. Jobs go on at an ageing head. Only `FarsnapNoNewSnapshots` would tell, by default after 90 minutes.

**Cause.** `problemsLocked` (`internal/source/report.go`) knows of a round that has failed, or that waits for a known reason. Nothing watches one that makes no progress.

**Fix.** `internal/source/stall.go` reports a round that has read no file for three intervals, a minute, and twice the time that it had worked. While a round lasts, it also tries a write in `source.dir`, and reports one that takes 20 s.
The `directory` driver's walk shows no progress, so only the second applies to it.

**Tests.** `TestOnlyARoundThatGetsNowhereIsAProblem` has the rule, and the script the rest.
