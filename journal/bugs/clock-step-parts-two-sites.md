# A step of the source's clock makes one history look like two

Found by a tester of the core. Script: `e2e/bugs/sites/clock-step-parts-two-sites.sh`.

The source takes one snapshot with its clock an hour ahead, and a job at the second destination pins it. Later `source.dir` is lost. Replication to that
destination stops, as "its history is not that of" the first, and its job's cold read waits. The remedy names the other destination's pins, of which there are
none. Only the source's process had the wrong clock (`shift-clock.py`).

**The promise.** SRC2, PIN1, CAT18. The manual says only that the sites should run NTP, which steps clocks.

**The cause.** `fit` (`internal/source/plan.go:78`) takes a higher number with an earlier time for a fork.

It takes the destination without the pin to call first, which the script sees to.

**The fix.** Times aren't compared for two snapshots that one destination has, and two holds of one file system go by the driver's order. Making times rise
with numbers would let one wrong clock spoil them for good. Test: `TestAStepOfTheClockIsNoFork`. Two `directory` snapshots that no destination has together still go by time.
