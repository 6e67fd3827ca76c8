# On btrfs, a small change to a fragmented file costs reads all over it

**Found by** a tester of the drivers, with a file of 100,000 extents and no zeros. Each snapshot of a change of 4 KiB took 392 reads of the disk, one after another, and twice that with twice the extents. d25255d took none.
A large database on spinning disks would delay every snapshot.

**Promise.** drivers.md: finding a snapshot's changes takes time in proportion to the change. It names a cost only for files with runs of zeros.

**Cause.** `atRisk` in `internal/source/driver/btrfs/sums.go` walked all extents of each changed file, and read a page of each group of 256, including the groups that hadn't changed.

**Fix.** If a file wasn't at risk in the last snapshot, a new run of zeros reaches into a leaf that was written since. The driver finds those leaves by their transaction, looks at the extents within 16 MiB of them, and samples
only the groups in or next to them. A file that had checksums, or that this run failed to make them for, is still sampled in full. The script's 392 reads fell to 4.

**Test.** `btrfs.TestOnlyTheChangedPartsOfAFragmentedFileAreSampled`, and `e2e/bugs/drivers/fragmented-file-is-sampled-at-each-change.sh`.

**Cost.** If the checksums couldn't be written, as on a full disk, and the source then restarts, a change far from the run no longer brings another try. That file has only the live one as its witness.

## What the driver assumes of deduplication

Read in Linux 6's `fs/btrfs/reflink.c` and `file.c`, and in excerpts of the rest.

| We rely on | Where | Verdict |
|---|---|---|
| It works on 16 MiB at a time | `btrfs_extent_same` | Holds |
| It sets no time before or after the copy | `generic_remap_file_range_prep`, `clone_finish_inode_update` | Holds |
| Within the copy, only a hole does, and only by using up the reserve. It sets both times | `btrfs_clone`, `btrfs_replace_file_extents` | Holds, and for fewer holes than we allow for: only an implicit one that ends a step |
| The reserve is 16 tree blocks | `btrfs_calc_insert_metadata_size` | Holds |
| A run that uses it up has a whole group, which takes 512 extents | `btrfs_del_items` | By estimate only. A leaf under a third full is merged where it can be, so ten leaves have about 690. Emptier leaves could do it with fewer, and the live file is then the witness |
