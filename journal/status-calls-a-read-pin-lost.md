# `status` calls a pin's blocks lost, though no read fails

The last tester of the promises saw this once, in seed 95111 of `e2e/record`, on emulated OpenZFS ([the options](promise-record.md#the-last-runs)). It has no script, and d25255d wasn't tried.

About a minute after `source.dir` was lost, a store was retiring and [the others had no room for evacuated data](busy-source-fills-the-evacuated-share.md). One of those then reported
"reads of 1 evacuated pins, such as "name5-0", fail: no store has their blocks", and did so until the run ended nine minutes later. No store had lost its disk.
The record has no failed call of that pin, and 22 good reads after the report.

The report comes from `reportLosses` in `internal/store/losses.go`, after `collect` in `await.go` has told a waiting read that a block is gone. Why it did is unknown.
Either the report is false, against `true-status`, or a block was missing that no recorded call needed, against `pinned-stays`.
**A loss isn't ruled out:** the run stopped before the long pins read their whole trees, and the recorder deleted its disks.

Open.
