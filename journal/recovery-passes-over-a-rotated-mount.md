# A recovery passes over a rotated mount

**Found by** a tester of the drivers. Script: `e2e/bugs/drivers/recovery-passes-over-a-rotated-mount.sh`.

While `source.dir` was lost, the site moved its mounted snapshot to `hourly.1` and mounted a new one at `hourly.0`. The source recovered, and didn't adopt the new one.
`snapshot --wait` succeeded with the old one, and `status` had no problem.

**The promise.** At each interval the driver adopts the newest match, and names may rotate ([drivers](../docs/drivers.md#directory)).

**Cause**, by reading. Snapshots of one device have one birth time, so the higher number sorts as newer. After a recovery, `guessLooked` in `internal/source/driver/directory/candidates.go`
takes all that sort as older than the last for seen, with no walk.

**Fix.** The guess walks the matches that only a lower number puts before the last one adopted, from the lowest up, until three weren't newer. The newer ones stay candidates.
Leaving all of them candidates would have `status` report a refused snapshot after each recovery.

**Test.** `directory.TestARecoveryAdoptsAMountThatRotatedIn`.

**Cost.** A recovery, upgrade or change of pattern walks each such newer match, and up to three older ones.
