# On btrfs, a small change to a fragmented file costs reads all over it

**Found by** a tester of the drivers, with a file of 100,000 extents and no zeros. Each snapshot of a change of 4 KiB took 392 reads of the disk, one after another, and twice that with twice the extents. d25255d took none.
A large database on spinning disks would delay every snapshot.

**Promise.** drivers.md: finding a snapshot's changes takes time in proportion to the change. It names a cost only for files with runs of zeros.

**Cause.** `atRisk` in `internal/source/driver/btrfs/sums.go` walks all extents of each changed file, and reads a page of each group of 256, including the groups that haven't changed.

**Test.** `e2e/bugs/drivers/fragmented-file-is-sampled-at-each-change.sh`.

Open.
