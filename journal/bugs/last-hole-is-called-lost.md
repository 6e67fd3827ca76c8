# A file's last hole is called lost

The tester of the promises found this in seed 120010 of `e2e/record`. It needs no fault, and `e2e/bugs/stores/last-hole-is-called-lost.sh` shows it. d25255d doesn't have this report.

A job reads an evacuated file that ends in a listed hole, and whose size isn't a multiple of a block. Every byte is right. Yet `status` says "reads of 1 evacuated pins … fail: no store has their blocks"
until the pin ends, and tells the operator to restart the job. That breaks `true-status`. It may be the cause of [an earlier such report](status-calls-a-read-pin-lost.md), whose load had such files.

**Cause.** `stretch.blocks` in `internal/reader/prefetch/stretch.go` rounds its range up to a block. The hole ends with the file, so `Holes.Data` takes what lies past the end for data, and read-ahead asks
for the last block. Evacuation has rightly left that out. `pinHas` in `internal/store/losses.go` then checks only that the pin has the file, and not that it needs the block.

**Fix.** Read-ahead stops at the end of the file. `TestReadAheadLeavesOutAHoleThatEndsItsFile` shows it.
A store also reports no block that lies in a listed hole, whoever asks for it (`store.TestAPinIsNotReportedForBlocksThatItOnlyPaidFor`).
