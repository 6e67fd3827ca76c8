# A warm after an evict calls hydrated files cold

**Found by** a tester of the workers' fixes. With no fault and room to spare, about one round in 15 of `evict`, `warm` and `estimate` went wrong. `warm` failed with "cold again", or `estimate` counted missing bytes, and a moment later none was missing. That breaks WARM1 and WARM11.

**Cause.** `Disk.holdings` (`internal/store/disk/holdings.go`) skips a row whose segment has gone. But `Disk.empty` may have moved that frame since the iterator began. `locate` looks again in that case. A build without the check passed 100 rounds.

**Script.** `e2e/bugs/mounts/warm-after-evict-calls-files-cold.sh`.

**Fix.** `holdings` looks again too.

**Test.** `disk.TestHoldingsMissNoBlockThatIsBeingMoved`, which failed 9 of 10 runs without that.
