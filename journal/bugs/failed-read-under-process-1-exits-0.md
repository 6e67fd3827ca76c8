# A `run` that is process 1 succeeded after a failed read

The tester of the read path found it. A container's entry script exec'd `run`.

**Cause.** Any use of process 1 was taken for a layer's hold.

**Fix.** Only a scheduler's use of that process is a hold.

**Test.** `TestAFailedReadCountsForTheFirstProcessButForNoHold`.

**Cost.** Nothing.
