# A hung disk counts as an evacuated copy

**Found by** the tester of the stores. A store's only disk hung, nobody replaced its copies, and the next loss gave `EIO`.

**Cause.** Only the disks of `dirs` were watched.

**Fix.** An only disk is watched too, and probed while it has evacuated data. A label isn't taken on trust while some frame can't be read. See [unseen disks](../unseen-disks.md).

**Tests.** `TestEvacuatedCopiesOnAStoresOnlyDiskAreReplacedWhenItHangsOrFails`, and the script.

**Cost.** One read of 4 KiB each second.
