# A ZFS copy that is never mounted keeps its first guards for good

Found by a tester of the drivers. Script: `e2e/bugs/zfs/unmounted-copy-keeps-its-first-guards.sh`.

The source follows datasets that arrive by `zfs receive -u`, with mount points under `/export`, which its machine lacks. The dataset above the top goes from mode 750 to 700.
Views of later snapshots still admit the group, which reads a file written after it was shut out. `status` says that all is well.

**The promise.** SEC5. `docs/drivers.md` says that the last record stands while the place doesn't exist, but on such a machine it never will, and the source has read the new mode.

**The cause.** `waysTo` (`internal/source/driver/zfs/ways.go:101`) returns the unmounted datasets' guards with `ErrNoPath` if the directory above the outermost is missing.
`guarded` (`internal/source/ways.go:51`) then drops them for any earlier record that has guards. d25255d records no directories above the top at all.

**The fix.** The guards that the driver did see are added to the earlier ones (`narrowed`). They can't replace them, since the record doesn't say which directory each was.

**The test.** `source.TestATreeWithNoPathStillGetsTheGuardsInSight`.

**The cost.** Opening such a dataset again admits nobody until the missing directory is made.
