# A writable btrfs snapshot was never adopted

**Found by** a tester of the drivers' fixes. Snapshots made by `btrfs subvolume snapshot` without `-r` were taken for half made. d25255d has it too.

**Promise.** DIR3, TREE14. `docs/drivers.md` says that a snapshot which might change is read into checksums.

**Cause.** It counts as a plain copy, which must have been renamed last (`internal/source/driver/directory/whole.go:83`), though it was made at one instant. The same line refuses any writable mount, which can't be renamed as the remedy asks.

**Test.** `e2e/bugs/drivers/writable-snapshot-is-never-adopted.sh`.

**Fix.** A btrfs snapshot with no ctime after its making is whole. It is still checksummed. Test: `directory.TestAWritableSnapshotIsWholeUntilItIsWrittenTo`.
