# A clock that was once ahead turns off the restart pins

Found by a tester of the core. Script: `e2e/bugs/recovery/fast-clock-hides-a-restore.sh`.

The catalog nodes start once with their clocks a day ahead, which are then put right. Later they and the store are restored, in a stop of 70 s, while a job's
worker is cut off. No `restart-…` pin is made, the source releases the job's snapshot, and its read gives `EIO`. With right clocks the pins are made and it
reads. Only those processes had the wrong clock.

**The promise.** CAT11, PIN1, B12.

**The cause.** An epoch never falls (`internal/meta/quorum/found.go:29`), and `~alive` is never below it (`internal/meta/control/doubt.go:44`). So
`stoppedLong` (line 26) sees a stop of microseconds until the clock has caught up. A fix might compare two plain readings of the clock, and take a negative
stop for a long one.

**The fix.** `~alive` is now a plain reading of the clock, and a stop that seems to be below minus a minute counts as long. The same clock let a restored
state reuse revisions, by which the stores' copies are ordered, so the state's revision now leaps past any copy that it takes in. The tests are
`control.TestAnOldStateKeepsItsHeadAndTheNextForALifetime` and `control.TestACopyFromTheFuturePrevailsAndIsPassed`.
