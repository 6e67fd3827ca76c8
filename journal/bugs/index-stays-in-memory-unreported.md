# A store's index stays in memory, and `status` doesn't say so

Found by a tester of the stores' fixes. Script: `e2e/bugs/stores/index-stays-in-memory-unreported.sh`.

A store starts on a disk that a writer keeps full, and makes its index in memory. After room is made, the index stays there and grows with the store, and `status` says that all is well.
No read failed. d25255d has the same lines.

**The cause.** `freshIndex` stored a pointer to its `err`, which the next line overwrote with nil. The test looked only at the pointer.

**Fix.** The report keeps its error. That alone would have left a problem in `status` until an operator restarted the store, so the store also makes the index on the disk again once that takes writes.
Test: `disk.TestAnIndexInMemoryIsReportedUntilTheDiskTakesIt`.

**Cost.** Reads at that store wait while it reads its segments' tables once more.
