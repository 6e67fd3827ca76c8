# An heir with new `dirs` hangs a retirement

**Found by** the tester of the stores. The heir spun on one put, and `retire` never ended.

**Cause.** `Thin` found room on the new disk, which `PutIfRoom` refused since the old disk had borrowed it.

**Fix.** `Thin` goes by the same rule, so the heir says that it is full.

**Tests.** `TestADiskKeepsMoreThanItsPartWhileTheOthersLeaveRoom`, and the script.

**Cost.** None.
